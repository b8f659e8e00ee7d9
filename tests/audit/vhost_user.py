"""Moves the VMs of a development cluster from their veths to blocknat-vhost, with an AF_XDP uplink."""

import json
import pathlib
import re
import subprocess
import sys

from audit.region import HOSTS
from cluster.support import virtio_frontend
from cluster.support.dev_cluster import wait_until
from repository import BINARY_DIRECTORY, BLOCKNAT


class VhostUserHosts:
    """Its processes end with the cluster."""

    def __init__(self, cluster):
        self.cluster = cluster

    def get_socket_directory(self, host):
        return self.cluster.directory / f"{host}-sockets"

    def start_daemons(self):
        links = json.loads(self.cluster.run_in("underlay", "ip", "-json", "link", "show", "type", "veth").stdout)
        for link in links:  # As on a wire, frames get complete checksums.
            self.cluster.run_in("underlay", "ethtool", "--offload", link["ifname"], "tx", "off")
        for host in HOSTS:
            environment = pathlib.Path(f"/proc/{self.cluster.get_nodes()[host]['pid']}/environ").read_text()
            self.get_socket_directory(host).mkdir()
            with (self.cluster.log_directory / f"{host}-vhost.log").open("w") as log:
                self.cluster.spawn_in(
                    host, BINARY_DIRECTORY / "blocknat-vhost", "--uplink=af-xdp:eth0", "--threads=2",
                    "--socket-directory", self.get_socket_directory(host),
                    "--pin-directory", re.findall("BLOCKNAT_PIN_DIRECTORY=([^\0]+)", environment)[-1], stderr=log)

    def has_device(self, vm):
        return self.cluster.run_in(vm.host, "ip", "link", "show", vm.interface, check=False).returncode == 0

    def replace_veth(self, vm):
        """The relay ends when the cluster deletes the VM's eth0."""
        [link] = json.loads(self.cluster.run_in(vm.name, "ip", "-json", "link", "show", "eth0").stdout)
        self.cluster.run_in(vm.name, "ip", "link", "delete", "eth0")
        relay = self.cluster.spawn_in(vm.name, sys.executable, virtio_frontend.__file__,
                                      self.get_socket_directory(vm.host) / vm.interface, "eth0", stdout=subprocess.PIPE)
        assert relay.stdout.readline() == b"listening\n"
        self.cluster.run_in(vm.name, "ip", "-batch", "-", input=f"""
            link set eth0 address {link['address']} up
            address add {vm.address}/32 dev eth0
            route add default via 169.254.1.1 dev eth0 onlink""")
        wait_until(lambda: self.has_device(vm), description=f"the TAP device of {vm.name}")
        if vm.has_guest_id:
            self.cluster.run_in(vm.host, BLOCKNAT, "attach", "--guest-id", vm.name, vm.interface)

    def has_translated_packets(self):
        """Returns whether the threads of every host have translated requests and replies."""
        texts = [self.cluster.run_in(host, "curl", "--silent", "--noproxy", "*", "127.0.0.1:9473/metrics").stdout
                 for host in HOSTS]
        return all(re.search(rf'path="{path}"}} [1-9]', text) for text in texts for path in ("tunnel", "inbound"))
