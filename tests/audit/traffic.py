"""Starts and stops the server, the clients and their packet captures in a cluster's namespaces."""

import itertools
import json
import pathlib
import re
import signal
import subprocess
import sys
import time

from audit.flood import FLOOD_TTL
from audit.payload import CONTROL_CLIENT, SERVER_PORT

TESTS_DIRECTORY = pathlib.Path(__file__).resolve().parents[1]
# One server answers all clients, so it needs a larger share of an overloaded CPU than each of them.
SERVER_PREFIX = ["nice", "-n", "-7"]
CAPTURE_FLUSH_DELAY = 2  # tcpdump reads its buffer once a second, and not on SIGTERM.


def spawn_module(cluster, namespace, module, *arguments, **options):
    prefix = SERVER_PREFIX if namespace == "internet" else []
    return cluster.spawn_in(namespace, *prefix, "env", f"PYTHONPATH={TESTS_DIRECTORY}", sys.executable, "-m", module,
                            *arguments, **options)


class Traffic:
    def __init__(self, cluster, output_directory, seed):
        self.cluster, self.output_directory, self.seed = cluster, output_directory, seed
        self.client_indexes = itertools.count(CONTROL_CLIENT + 1)
        self.clients = {}  # VM name: client index.
        self.processes = {}  # By namespace.
        self.captures = {}  # By file name.

    def start_module(self, namespace, module, *arguments, **options):
        self.processes[namespace] = spawn_module(self.cluster, namespace, module, *arguments, self.seed, **options)

    def set_ipv4_option(self, namespace, name, value):
        self.cluster.run_in(namespace, "tee", f"/proc/sys/net/ipv4/{name}", input=value)

    def start_capture(self, namespace, name, extra_filter=""):
        capture = self.captures[name] = self.cluster.spawn_in(
            namespace, "tcpdump", "-i", "any", "-y", "LINUX_SLL2", "-s", 148, "-B", 65536,
            "-Z", "root", "-w", self.output_directory / f"{name}.pcap",
            f"ip and ip[12:4] != ip[16:4] {extra_filter}", stderr=subprocess.PIPE, text=True)
        assert any("listening on" in line for line in capture.stderr), f"tcpdump did not start in {namespace}"

    def stop_capture(self, name):
        capture = self.captures.pop(name)
        capture.terminate()
        drop_count = int(re.search(r"(\d+) packets? dropped by kernel", capture.communicate(timeout=30)[1])[1])
        assert drop_count == 0, f"the capture {name} dropped {drop_count} packets"

    def start_client(self, namespace, index, base_rate, burst_rate):
        self.set_ipv4_option(namespace, "ping_group_range", "0 0")
        with (self.output_directory / f"client-{index}.jsonl").open("w") as output:
            self.start_module(namespace, "audit.client", index, base_rate, burst_rate, stdin=subprocess.PIPE,
                              stdout=output)

    def start_server(self):
        self.set_ipv4_option("internet", "icmp_echo_ignore_all", "1")
        self.set_ipv4_option("internet", "tcp_invalid_ratelimit", "0")  # Every window probe gets an answer.
        self.start_capture("internet", "server")
        self.start_capture("router", "router", f"and ip[8] != {FLOOD_TTL}")
        self.start_module("internet", "audit.server")
        self.cluster.wait_for_listener("internet", SERVER_PORT, ["tcp"])  # The server opens this socket last.
        self.start_client("router", CONTROL_CLIENT, 0, 0)

    def start_vm(self, vm):
        index = self.clients[vm.name] = next(self.client_indexes)
        self.start_capture(vm.name, f"client-{index}")
        self.start_client(vm.name, index, vm.base_rate, vm.burst_rate)
        return index

    def open_datagram_flows(self, name, **arguments):
        """Makes the client of the VM `name` call Client.open_datagram_flows, and returns at once."""
        self.processes[name].stdin.write(json.dumps(arguments).encode() + b"\n")
        self.processes[name].stdin.flush()

    def get_established_protocols(self, name):
        """Returns the protocols of the established flows that the client of the VM `name` has reported so far."""
        *complete_lines, _ = (self.output_directory / f"client-{self.clients[name]}.jsonl").read_text().split("\n")
        return {flow["protocol"] for flow in map(json.loads, complete_lines) if flow["is_established"]}

    def end_streams(self):
        self.processes["internet"].send_signal(signal.SIGUSR1)

    def stop_clients(self, namespaces):
        for namespace in namespaces:
            self.processes[namespace].stdin.close()
        for namespace in namespaces:
            exit_status = self.processes[namespace].wait(timeout=60)
            assert exit_status == 0, f"the client in {namespace} exited with status {exit_status}"

    def stop_vm(self, name):
        self.stop_clients([name])
        del self.clients[name]

    def stop(self):
        self.stop_clients([*self.clients, "router"])
        server = self.processes.pop("internet")
        assert server.poll() is None, f"the server exited with status {server.returncode}"
        server.terminate()
        server.wait()
        time.sleep(CAPTURE_FLUSH_DELAY)
        for name in list(self.captures):
            self.stop_capture(name)
