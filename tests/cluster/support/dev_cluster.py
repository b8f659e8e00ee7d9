"""Drives a `blocknat dev` cluster through the CLI, as a user would."""

import functools
import json
import os
import pathlib
import re
import socket
import subprocess
import time
import urllib.request

from network_namespace import NetworkNamespace
from repository import BLOCKNAT

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


@functools.cache
def can_create_namespaces():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0


def wait_until(predicate, timeout=20, description=None):
    """Returns the first true result of `predicate`; fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout}s: {description or predicate}"
        time.sleep(0.02)
    return result


def get_largest_map_size(pid):
    """Returns the size in bytes of the largest BPF map that the process has mapped, or 0."""
    mappings = pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines()
    address_ranges = [line.split()[0].split("-") for line in mappings if "bpf-map" in line]
    return max((int(end, 16) - int(start, 16) for start, end in address_ranges), default=0)


def remove_write_ahead_logs(directory):
    """etcd preallocates 64 MB for each log segment. The daemons' text logs stay for inspection."""
    for path in list(directory.rglob("wal/*")):
        path.unlink(missing_ok=True)


class DevCluster:
    """The cluster of one BLOCKNAT_DEV_DIR. A namespace is a VM, a node, internet, router or underlay."""

    def __init__(self, directory, program=BLOCKNAT):
        """The cluster runs the daemons that are in the directory of `program`."""
        self.program = program
        self.directory = pathlib.Path(directory)
        self.log_directory = self.directory / "dev-cluster/logs"
        self.environment = {**os.environ, "BLOCKNAT_DEV_DIR": str(directory)}
        self.launcher = None

    def start(self, *arguments):
        """Runs `dev up` with `arguments`. The cluster dies with the calling thread."""
        self.launcher = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", self.program, "dev", "up", "--foreground", *map(str, arguments)],
            env=self.environment, stdout=subprocess.PIPE, text=True)
        assert "is ready" in self.launcher.stdout.readline(), "dev up failed: see its standard error"
        return self

    def stop(self):
        self.run_cli("dev", "down")
        if self.launcher:
            self.launcher.communicate(timeout=30)
        remove_write_ahead_logs(self.directory)

    def run_cli(self, *arguments, check=True, timeout=90, **options):
        """Runs `blocknat` and returns the CompletedProcess, with text output."""
        result = subprocess.run([self.program, *map(str, arguments)], env=self.environment, capture_output=True,
                                text=True, timeout=timeout, **options)
        assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_cli(*arguments, "-o", "json").stdout)

    def apply_manifest(self, **manifest):
        return self.run_cli("apply", "-f", "-", "--wait", "--yes", input=json.dumps(manifest))

    def run_in(self, namespace, *command, **options):
        return self.run_cli("dev", "exec", namespace, "--", *command, **options)

    def spawn_in(self, namespace, *command, **options):
        """Returns the Popen of a background process, which ends with the cluster at the latest."""
        return subprocess.Popen([self.program, "dev", "exec", namespace, "--", *map(str, command)],
                                env=self.environment, **options)

    def open_namespace(self, namespace):
        with self.spawn_in(namespace, "sh", "-c", "echo; cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
            assert shell.stdout.readline(), f"cannot enter namespace {namespace}"
            return NetworkNamespace(f"/proc/{shell.pid}/ns/net")

    def call_in(self, namespace, function):
        """Returns `function()`, called on a thread inside `namespace`. Sockets that it creates stay there."""
        with self.open_namespace(namespace) as opened:
            return opened.call(function)

    def create_socket(self, namespace, socket_type=socket.SOCK_STREAM, protocol=0, family=socket.AF_INET):
        """Returns a socket of `namespace` with a 10-second timeout."""
        created = self.call_in(namespace, lambda: socket.socket(family, socket_type, protocol))
        created.settimeout(10)
        return created

    def wait_for_listener(self, namespace, port):
        wait_until(lambda: self.run_in(namespace, "ss", "-Hlntu", f"sport = :{port}").stdout,
                   description=f"a listener on port {port} of {namespace}")

    def get_nodes(self):
        """Returns {name: {state, pid, address, metrics}}."""
        return {node["name"]: node for node in self.get_json("dev", "nodes")}

    def get_metric(self, node_name, metric_name, **labels):
        """Returns the sum of the node's samples of `metric_name` that have all of `labels`."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.get_nodes()[node_name]['metrics']}/metrics", timeout=10) as response:
            samples = re.findall(rf"^{metric_name}(\{{.*\}})? (\S+)$", response.read().decode(), re.MULTILINE)
        return sum(float(value) for label_text, value in samples
                   if all(f'{key}="{expected}"' in label_text for key, expected in labels.items()))

    def get_kernel_counter(self, namespace, name):
        return int(self.run_in(namespace, "nstat", "-asz", name).stdout.split()[-2])

    def print_logs(self, line_count=15):
        for path in sorted(self.log_directory.glob("*.log")):
            print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-line_count:], sep="\n")
