"""A dev cluster whose first host runs blocknat-vhost, and guests with Linux's network stack."""

import contextlib
import json
import os
import pathlib
import re
import socket
import subprocess
import sys
import tempfile
import threading

import virtio_frontend
from attachments import REGION, UdpFlow, run_ip_commands
from border_routing import find_switch_port
from dev_cluster import wait_until
from network_namespace import NetworkNamespace
from repository import BINARY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS

HOST = "host-0"
VHOST_PROGRAM = BINARY_DIRECTORY / "blocknat-vhost"
METRICS_PORT = 9473


def replace_underlay_with_tap(cluster):
    """Replaces the host's eth0 by a TAP device with the same addresses and routes."""
    [link] = json.loads(cluster.run_in(HOST, "ip", "-json", "address", "show", "eth0").stdout)
    routes = cluster.run_in(HOST, "ip", "route").stdout.splitlines()
    run_ip_commands(cluster, HOST, "link delete eth0", "tuntap add eth0 mode tap",
                    f"link set eth0 address {link['address']} mtu {link['mtu']} up",
                    *[f"address add {address['local']}/{address['prefixlen']} dev eth0"
                      for address in link["addr_info"] if address["family"] == "inet"],
                    *[f"route replace {route}" for route in reversed(routes)])


def start_process(namespace, *command, **options):
    """The process ends with the calling thread at the latest."""
    return subprocess.Popen(["nsenter", f"--net={namespace.path}", "setpriv", "--pdeathsig", "KILL",
                             *map(str, command)], **options)


def stop_process(process):
    process.kill()
    process.communicate()


def start_relay(namespace, socket_path, tap_name, has_offloads=True):
    """Returns the process of a virtio_frontend whose TAP device is in `namespace`."""
    relay = start_process(namespace, sys.executable, virtio_frontend.__file__, socket_path, tap_name,
                          *["--no-offloads"] * (not has_offloads), stdout=subprocess.PIPE, text=True)
    assert relay.stdout.readline() == "listening\n"
    return relay


class DescriptorStore:
    """Stands in for systemd's file descriptor store of one service."""

    def __init__(self, path):
        self.path = path
        self.descriptors = {}
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.socket.bind(str(path))
        self.thread = threading.Thread(target=self.handle_notifications, daemon=True)
        self.thread.start()

    def handle_notifications(self):
        while (message := socket.recv_fds(self.socket, 1000, 1))[0]:
            fields = dict(line.split("=") for line in message[0].decode().splitlines())
            if "FDSTORE" in fields:
                [self.descriptors[fields["FDNAME"]]] = message[1]
            elif "FDSTOREREMOVE" in fields and fields["FDNAME"] in self.descriptors:
                os.close(self.descriptors.pop(fields["FDNAME"]))

    def start_service(self, namespace, *command):
        descriptors = dict(self.descriptors)
        assert len(descriptors) <= 1
        redirection = "".join(f" 3<&{number} {number}<&-" for number in descriptors.values())
        return start_process(namespace, "bash", "-c", 'LISTEN_PID=$$ exec "$@"' + redirection, "bash", *command,
                             pass_fds=list(descriptors.values()),
                             env={**os.environ, "NOTIFY_SOCKET": str(self.path), "LISTEN_FDS": str(len(descriptors)),
                                  "LISTEN_FDNAMES": ":".join(descriptors)})

    def close(self):
        self.socket.sendto(b"", str(self.path))
        self.thread.join()
        self.socket.close()
        for descriptor in self.descriptors.values():
            os.close(descriptor)


class Guest:
    """A network namespace whose eth0 is relayed to a vhost-user socket."""

    def __init__(self, region, socket_path, address, has_offloads):
        self.region, self.socket_path, self.address, self.has_offloads = region, socket_path, address, has_offloads
        self.namespace = region.resources.enter_context(NetworkNamespace.create())
        self.relay = None

    def start_device(self, mac_prefix="06:00"):
        """Each device has a new socket."""
        self.relay = start_relay(self.namespace, self.socket_path, "eth0", self.has_offloads)
        self.region.resources.callback(stop_process, self.relay)
        self.namespace.run_script(f"""
            ip link set eth0 address {mac_prefix}:{socket.inet_aton(self.address).hex(":")} up
            ip address add {self.address}/24 dev eth0
            ip route add default via 169.254.1.1 dev eth0 onlink""")

    def stop_device(self):
        self.relay.kill()
        self.relay.wait()

    def create_socket(self, socket_type=socket.SOCK_STREAM, family=socket.AF_INET):
        created = self.namespace.call(lambda: socket.socket(family, socket_type))
        created.settimeout(30)
        return created

    def open_udp_flow(self):
        flow = UdpFlow(self.region.cluster, self.create_socket(socket.SOCK_DGRAM))
        wait_until(flow.passes_both, timeout=60)
        return flow

    def open_tcp_pair(self):
        with self.region.cluster.create_socket("internet") as listener:
            listener.bind((SERVER_ADDRESS, 0))
            listener.listen()
            client = self.create_socket()
            client.connect(listener.getsockname())
            return client, listener.accept()[0]


class VhostRegion:
    """`uplink` is "af-xdp", "dpdk" or None. Use it as a context manager."""

    def __init__(self, cluster, uplink, egress="tunnel", thread_count=1, host_count=1, agent_arguments=(),
                 **gateway_fields):
        self.cluster = cluster
        self.resources = contextlib.ExitStack()
        # A socket's path has at most 107 characters.
        self.directory = pathlib.Path(self.resources.enter_context(tempfile.TemporaryDirectory()))
        self.socket_directory = self.directory / "guests"
        self.socket_directory.mkdir()
        gateways = [{**gateway, **gateway_fields} for gateway in REGION["gateways"]]
        (self.directory / "region.json").write_text(json.dumps({"gateways": gateways, "settings": {"egress": egress}}))
        cluster.start("--controllers=1", "--borders=1", f"--hosts={host_count}", "--underlay-mtu=1600", "-f",
                      self.directory / "region.json", *[f"--agent-argument={text}" for text in agent_arguments])
        self.host_namespace = self.resources.enter_context(cluster.open_namespace(HOST))
        self.arguments = [f"--socket-directory={self.socket_directory}", f"--threads={thread_count}",
                          self.get_pin_argument(HOST)]
        self.process = self.uplink_relay = None
        self.store = self.resources.enter_context(contextlib.closing(DescriptorStore(self.directory / "notify")))
        if uplink == "dpdk":
            self.arguments.append(f"--uplink=dpdk:eth0:net_vhost0,iface={self.directory}/uplink,client=1")
            replace_underlay_with_tap(cluster)
            self.start_uplink_relay()
        elif uplink == "af-xdp":
            self.arguments.append("--uplink=af-xdp:eth0")
            # As on a wire, frames arrive segmented and with complete checksums.
            cluster.run_in("underlay", "ethtool", "--offload", find_switch_port(cluster, HOST), "tx", "off")
        self.start_daemon()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.resources.close()

    def get_pin_argument(self, host):
        environment = pathlib.Path(f"/proc/{self.cluster.get_nodes()[host]['pid']}/environ").read_text()
        return "--pin-directory=" + re.findall("BLOCKNAT_PIN_DIRECTORY=([^\0]+)", environment)[-1]

    def prepare_migration(self, name, host):
        """Starts a daemon on another `host`. Returns its namespace, and the path of the VM's socket there."""
        namespace, directory = self.resources.enter_context(self.cluster.open_namespace(host)), self.directory / host
        directory.mkdir()
        run_ip_commands(self.cluster, host, f"tuntap add {name} mode tap")
        self.cluster.run_in("underlay", "ethtool", "--offload", find_switch_port(self.cluster, host), "tx", "off")
        self.resources.callback(stop_process, start_process(
            namespace, VHOST_PROGRAM, f"--socket-directory={directory}", "--uplink=af-xdp:eth0",
            self.get_pin_argument(host)))
        return namespace, directory / name

    def start_daemon(self):
        self.process = self.store.start_service(self.host_namespace, VHOST_PROGRAM, *self.arguments)
        self.resources.callback(stop_process, self.process)
        self.cluster.wait_for_listener(HOST, METRICS_PORT)
        self.read_metrics()  # It is answered once the uplinks are open.

    def start_uplink_relay(self):
        """Connects the DPDK port's peer to the underlay's switch."""
        if self.uplink_relay:
            self.uplink_relay.kill()
            self.uplink_relay.wait()
        with self.cluster.open_namespace("underlay") as underlay:
            self.uplink_relay = start_relay(underlay, self.directory / "uplink", "ring", has_offloads=False)
        self.resources.callback(stop_process, self.uplink_relay)
        [bridge] = json.loads(self.cluster.run_in("underlay", "ip", "-json", "link", "show", "type", "bridge").stdout)
        run_ip_commands(self.cluster, "underlay", f"link set ring mtu 1600 master {bridge['ifname']} up")

    def declare_vm(self, name, address, gateway="shop"):
        """Returns the path of the VM's socket. Its TAP device is persistent, or the dev cluster would add a veth."""
        run_ip_commands(self.cluster, HOST, f"tuntap add {name} mode tap")
        vm = {"name": name, "gateway": gateway, "host": HOST, "address": address, "interface": name}
        self.cluster.run_cli("apply", "-f", "-", input=json.dumps({"vms": [vm]}))
        return self.socket_directory / name

    def add_guest(self, name, address, gateway="shop", has_offloads=True):
        guest = Guest(self, self.declare_vm(name, address, gateway), address, has_offloads)
        guest.start_device()
        return guest

    def read_metrics(self):
        with self.host_namespace.call(lambda: socket.create_connection(("127.0.0.1", METRICS_PORT), 60)) as connection:
            connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
            return connection.makefile().read()

    def get_metric(self, name, label_value=""):
        samples = re.findall(rf"^blocknat_vhost_{name}(\{{.*\}})? (\S+)$", self.read_metrics(), re.MULTILINE)
        assert samples, name
        return sum(float(value) for labels, value in samples if not label_value or f'"{label_value}"' in labels)

    def count_packets(self, path):
        return self.get_metric("packets_total", path)

    def count_drops(self, reason):
        return self.get_metric("drops_total", reason)

    def wait_for_translation(self, flow, path="tunnel"):
        """Waits until the packet threads translate both packets of an exchange, and the request takes `path`."""
        def has_counted_exchange():
            initial_counts = {name: self.count_packets(name) for name in (path, "inbound")}
            return flow.passes_both() and all(self.count_packets(name) > count
                                              for name, count in initial_counts.items())

        wait_until(has_counted_exchange, timeout=60)
