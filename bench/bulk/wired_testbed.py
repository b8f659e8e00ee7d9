"""A testbed whose links behave like wires: they carry single packets, and each receiver has a thread of its own."""

import contextlib
import dataclasses
import json
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Iterator

from bench.nftables.generator import ATTACHMENT_SECONDS, read_cpu_seconds
from bench.nftables.testbed import BINARY_DIRECTORY, VM_MAC_ADDRESS, Testbed

SEGMENTATION_FEATURES = ["tso", "tx-udp-segmentation", "tx-udp_tnl-segmentation", "tx-udp_tnl-csum-segmentation",
                         "tx-gso-list"]
ROLE_BY_NAMESPACE = {"host-0": "hypervisor", "border-0": "border"}


@dataclasses.dataclass(frozen=True)
class System:
    # A key of bench.nftables.testbed.SYSTEMS.
    nat: str = "blocknat"
    egress: str = "tunnel"
    program_directory: pathlib.Path = BINARY_DIRECTORY
    # Runs on the host and on the border.
    script: str = ""


def list_receive_threads() -> set[pathlib.Path]:
    process_ids = subprocess.run(["pgrep", "^napi/"], stdout=subprocess.PIPE, text=True).stdout.split()
    return {pathlib.Path("/proc", process_id) for process_id in process_ids}


class WiredTestbed:
    def __init__(self, testbed: Testbed, stack: contextlib.ExitStack) -> None:
        self.testbed = testbed
        self.stack = stack
        self.threads: dict[str, list[pathlib.Path]] = {role: [] for role in ROLE_BY_NAMESPACE.values()}

    @property
    def load_command(self) -> list[str]:
        return [str(BINARY_DIRECTORY / "bulk_load"), "--guest", self.testbed.namespace_paths["vm"]]

    def start_nodes(self, system: System) -> None:
        self.testbed.start_nodes(f"settings: {{egress: {system.egress}}}", "")

    def connect_guest(self) -> None:
        """Replaces the VM's veth with two TAP devices and a relay."""
        self.testbed.run_shell("host-0", "ip link delete guest0")
        self.relay = self.stack.enter_context(subprocess.Popen(
            [*self.load_command, "relay", "--host", self.testbed.namespace_paths["host-0"]],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.read_port_counters()
        self.testbed.run_shell("host-0", "tc qdisc add dev guest0 root noqueue")
        self.testbed.run_shell("vm", f"""
            ip link set eth0 address {VM_MAC_ADDRESS}
            ip address add 10.0.0.5/32 dev eth0
            ip route add default via 169.254.1.1 dev eth0 onlink""")
        time.sleep(ATTACHMENT_SECONDS)

    def read_port_counters(self) -> dict[str, float]:
        """Returns `host_seconds`, the CPU time on the host's side of the guest's port, and `frames_to_guest`."""
        assert self.relay.stdout
        print(file=self.relay.stdin, flush=True)
        return dict(json.loads(self.relay.stdout.readline()))

    def convert_links(self) -> None:
        """A veth receives with NAPI, and so with GRO, only from a peer without segmentation offload."""
        for namespace in ("host-0", "border-0", "underlay", "router"):
            links = json.loads(self.testbed.run_shell(namespace, "ip -json link show type veth"))
            for name in (link["ifname"] for link in links if "link_netnsid" in link):
                if name in ("launcher", "internet"):
                    continue
                # The switch and the router complete the checksums, as a wire would carry them.
                features = SEGMENTATION_FEATURES + ([] if namespace in ROLE_BY_NAMESPACE else ["tx"])
                initial_threads = list_receive_threads()
                self.testbed.run_shell(namespace, f"""
                    ethtool --offload {name} gro on {" off ".join(features)} off >/dev/null 2>&1
                    echo 1 >/sys/class/net/{name}/threaded""")
                threads = [thread for thread in list_receive_threads() - initial_threads
                           if (thread / "comm").read_text().startswith(f"napi/{name}-")]
                assert len(threads) == 1, f"expected one new NAPI thread for {name} of {namespace}: {threads}"
                os.sched_setaffinity(int(threads[0].name), os.sched_getaffinity(0))
                if namespace in ROLE_BY_NAMESPACE:
                    self.threads[ROLE_BY_NAMESPACE[namespace]] += threads

    def read_counters(self) -> dict[str, float]:
        """Returns the CPU seconds of each role, and `frames_to_guest`."""
        port_counters = self.read_port_counters()
        counters = {role: read_cpu_seconds(threads + self.testbed.list_daemon_threads(role))
                    for role, threads in self.threads.items()}
        counters["hypervisor"] += port_counters["host_seconds"]
        return counters | {"frames_to_guest": port_counters["frames_to_guest"]}

    def run_transfer(self, byte_count: int, flags: list[str]) -> None:
        subprocess.run([*self.load_command, "transfer", "--internet", self.testbed.namespace_paths["internet"],
                        f"--bytes={byte_count}", *flags], check=True, timeout=30)


@contextlib.contextmanager
def open_wired_testbed(system: System) -> Iterator[WiredTestbed]:
    with contextlib.ExitStack() as stack:
        testbed = Testbed(stack.enter_context(tempfile.TemporaryDirectory()), system.nat, system.program_directory)
        stack.callback(testbed.run_dev, "down")
        wired_testbed = WiredTestbed(testbed, stack)
        wired_testbed.start_nodes(system)
        wired_testbed.connect_guest()
        testbed.select_nat()
        wired_testbed.convert_links()
        for namespace in ROLE_BY_NAMESPACE:
            testbed.run_shell(namespace, system.script)
        yield wired_testbed
