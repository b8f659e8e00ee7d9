"""Deploys a cluster as docs/deployment.md describes, with a directory and a loopback address per machine."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import subprocess
import threading
import urllib.request

from dev_cluster import wait_until


def claim_network():
    """Returns the prefix "127.C" and the socket that reserves it, as the launcher does."""
    while True:
        prefix = f"127.{random.randrange(1, 255)}"
        lock = socket.socket(socket.AF_UNIX)
        with contextlib.suppress(OSError):
            lock.bind(f"\0blocknat-cluster-{prefix}.0.0".ljust(108, "\0"))
            return prefix, lock
        lock.close()


def echo_datagrams(router):
    """Stands in for a router, which answers each hello of a border. Ends at the shutdown of `router`."""
    with router, contextlib.suppress(OSError):
        while (received := router.recvfrom(2048))[0]:
            router.sendto(*received)


class Machine:
    def __init__(self, program_directory, directory, address):
        self.program_directory = program_directory
        self.directory = directory
        self.address = address
        self.config_directory = directory / "etc"
        self.state_directory = directory / "var"
        self.layout = ["--config-directory", self.config_directory, "--state-directory", self.state_directory]
        self.daemon = None
        directory.mkdir()

    def run_cli(self, *arguments, expected_error=None, **options):
        """Returns standard output. The command must fail with `expected_error`, if that is given."""
        environment = {**os.environ, "BLOCKNAT_DEV_DIR": str(self.config_directory)}
        result = subprocess.run([self.program_directory / "blocknat", *arguments], env=environment, cwd=self.directory,
                                capture_output=True, text=True, timeout=60, **options)
        output = result.stdout + result.stderr
        assert (result.returncode != 0 and expected_error in output) if expected_error else result.returncode == 0, \
            f"{arguments[:2]}: {output}"
        return result.stdout

    def get_json(self, *arguments):
        return json.loads(self.run_cli(*arguments, "-o", "json"))

    def join(self, token, *arguments, **options):
        self.run_cli("join", "-", *self.layout, *arguments, input=token, **options)

    def start_daemon(self, role, *arguments, stderr=None):
        self.daemon = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", self.program_directory / f"blocknat-{role}",
                                        "--config", self.config_directory / f"{role}.conf", *arguments],
                                       cwd="/", stderr=stderr)

    def is_api_listening(self):
        assert self.daemon.poll() is None, f"the controller exited with status {self.daemon.returncode}"
        with socket.socket() as probe:
            return probe.connect_ex((self.address, 7401)) == 0

    def get_committed_flow_count(self):
        """Returns the number of connections in this controller's usage records on disk."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.address}:9470/metrics", timeout=10) as response:
            samples = re.findall(r"^blocknat_gateway_created_flows_total.* (\d+)$", response.read().decode(), re.M)
        return sum(map(int, samples))

    def kill_daemon(self):
        if self.daemon:
            self.daemon.kill()
            self.daemon.wait()


class InstalledCluster:
    """Three controllers, a border, and a host whose one VM makes it lease a block."""

    def __init__(self, program_directory, directory):
        self.program_directory = program_directory
        self.directory = directory
        self.prefix, self.network_lock = claim_network()
        self.router = socket.socket(type=socket.SOCK_DGRAM)
        self.router.bind((f"{self.prefix}.3.1", 7420))
        self.router_thread = threading.Thread(target=echo_datagrams, args=[self.router], daemon=True)
        self.router_thread.start()
        self.machines = []
        self.controllers = [self.add_machine() for _ in range(3)]
        self.admin = self.controllers[0]
        self.border = self.add_machine()
        self.host = self.add_machine()

    def close(self):
        for machine in self.machines:
            machine.kill_daemon()
        with contextlib.suppress(OSError):  # An unconnected socket reports ENOTCONN, but wakes its reader.
            self.router.shutdown(socket.SHUT_RD)
        self.router_thread.join()  # The next owner of the network binds the same port.
        self.network_lock.close()

    def add_machine(self):
        address = f"{self.prefix}.1.{len(self.machines) + 1}"
        self.machines.append(Machine(self.program_directory, self.directory / address, address))
        return self.machines[-1]

    def deploy(self, *controller_arguments):
        members = ",".join(f"controller-{index}={machine.address}" for index, machine in enumerate(self.controllers))
        tokens = self.admin.get_json("cluster", "init", "--name", "controller-0", "--member", members,
                                     *self.admin.layout)["tokens"]
        self.admin.start_daemon("controller", *controller_arguments)
        wait_until(self.admin.is_api_listening, timeout=60)
        for machine, token in zip(self.controllers[1:], tokens.values()):
            machine.join(token)
            machine.start_daemon("controller", *controller_arguments)
        self.wait_until_healthy()

        self.border.join(self.create_token("border", "border-0"), "--underlay", self.border.address)
        config_path = self.border.config_directory / "border.conf"
        config_path.write_text(re.sub(r'tun = .*\n(bird-socket = .*)?', f'router = "{self.prefix}.3.1"\n',
                                      config_path.read_text()))
        self.border.start_daemon("border")
        self.host.join(self.create_token("agent", "host-0"), "--underlay", self.host.address)
        self.start_agent()
        self.declare_region()
        self.wait_until_healthy()
        return self

    def declare_region(self):
        self.apply({
            "borders": [{"name": "border-0", "underlay": self.border.address}],
            "hosts": [{"name": "host-0", "underlay": self.host.address}],
            "gateways": [{"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"], "reuse_delay": "1s",
                          "udp_timeout": "1s", "icmp_timeout": "1s"}],
            "vms": [{"name": "vm-0", "gateway": "shop", "host": "host-0", "address": "10.0.0.5",
                     "interface": f"udp:{self.prefix}.4.1:7420/1"}],
        })

    def start_agent(self):
        self.host.start_daemon("agent", "--link", self.host.address)

    def restart_with_empty_disks(self, controllers):
        for machine in controllers:
            machine.kill_daemon()
        for machine in controllers:
            shutil.rmtree(machine.state_directory)
            machine.start_daemon("controller")

    def create_token(self, role, name):
        return self.admin.run_cli("token", "create", role, name)

    def apply(self, manifest):
        self.admin.run_cli("apply", "-f", "-", input=json.dumps(manifest))

    def query_json(self, *arguments):
        """Returns the command's document, whatever its exit status, or {} if it prints none."""
        result = subprocess.run([self.program_directory / "blocknat", *arguments, "-o", "json", "--context",
                                 self.admin.config_directory / "context.yaml"], capture_output=True, timeout=60)
        return json.loads(result.stdout or "{}")

    def get_status(self):
        return self.query_json("status")

    def wait_until_healthy(self):
        def is_healthy():
            status = self.get_status()
            return status.get("healthy") and status["ready"] and all(
                member["durable_sequence"] == status["revision"]["sequence"]
                for member in status["controllers"]["members"])

        wait_until(is_healthy, timeout=30)

    def get_lease_ids(self):
        return {lease["id"] for lease in self.admin.get_json("get", "leases")["leases"] if lease["state"] == "leased"}

    def list_resources(self):
        """Returns every declared resource, without its status."""
        kinds = ("gateways", "vms", "hosts", "borders", "tenants", "vm_limits", "address_pools")
        resources = [resource for kind in kinds for resource in self.admin.get_json("get", kind)[kind]]
        return [{key: value for key, value in resource.items() if key != "status"}
                for resource in [*resources, self.admin.get_json("get", "settings")]]
