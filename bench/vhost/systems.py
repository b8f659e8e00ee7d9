"""Starts each compared forwarder between the devices of its own ring_load."""

import contextlib
import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

from bench.nftables.testbed import BINARY_DIRECTORY, Testbed

GUEST_COUNT = 20
REUSE_DELAY_SECONDS = 3
START_TIMEOUT_SECONDS = 60
OVS_UPLINK_PORT = 10000


def wait_until(predicate: Callable[[], bool], activity: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {START_TIMEOUT_SECONDS} s waiting for {activity}")
        time.sleep(0.05)


def get_addresses(guest_index: int) -> tuple[str, str]:
    """Returns the private and the public one."""
    return f"10.0.0.{5 + guest_index}", f"203.0.113.{1 + guest_index}"


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


class System:
    """The forwarder's packet threads have the last CPUs, and the load has twice as many before them."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack, thread_count: int = 1) -> None:
        self.directory, self.stack, self.thread_count = directory, stack, thread_count
        cpus = sorted(os.sched_getaffinity(0))
        if len(cpus) < 3 * thread_count:
            raise ValueError(f"thread_count={thread_count} needs {3 * thread_count} CPUs; found {len(cpus)}")
        self.load_cpus, self.packet_cpus = cpus[-3 * thread_count:-thread_count], cpus[-thread_count:]
        self.load_arguments = [BINARY_DIRECTORY / "ring_load", directory, f"--guests={GUEST_COUNT}",
                               f"--threads={thread_count}"]
        self.process_ids: list[int] = []
        (directory / "guests").mkdir()

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[str]:
        process = subprocess.Popen([str(word) for word in command], text=True, **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_load(self, *arguments: str, prefix: tuple[str, ...] = ()) -> None:
        self.load = self.start_process(*prefix, "taskset", "-c", format_cpus(self.load_cpus), *self.load_arguments,
                                       *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.run_load(0)
        wait_until((self.directory / "nic").exists, "the NIC's socket")

    def run_load(self, seconds: float) -> dict[str, float]:
        assert self.load.stdout
        print(seconds, file=self.load.stdin, flush=True)
        return dict(json.loads(self.load.stdout.readline()))

    def read_cpu_seconds(self) -> float:
        """Includes the threads that have ended."""
        return sum(sum(psutil.Process(process_id).cpu_times()[:2]) for process_id in self.process_ids)

    def start_plain_forwarder(self) -> None:
        self.start_load()
        self.process_ids = [self.start_process("taskset", "-c", format_cpus(self.packet_cpus), *self.load_arguments,
                                               "--forward").pid]

    def start_blocknat(self, program_directory: Path) -> None:
        """The load relays the host's control traffic to the underlay of a development cluster."""
        testbed = Testbed(str(self.directory), "blocknat", program_directory)
        self.stack.callback(testbed.run_dev, "down")
        addresses = [get_addresses(index) for index in range(GUEST_COUNT)]
        testbed.run_dev("up", "--hosts=1", "--borders=1", "--controllers=1", "--underlay-mtu=1600", "--file=-",
                        input_text=json.dumps({"gateways": [
                            {"name": f"shop{index}", "addresses": [public], "reuse_delay": f"{REUSE_DELAY_SECONDS}s"}
                            for index, (_, public) in enumerate(addresses)]}))
        [host] = [node for node in json.loads(testbed.run_dev("nodes", "-o", "json")) if node["name"] == "host-0"]
        testbed.run_shell("host-0", f"""
            mac_address=$(cat /sys/class/net/eth0/address)
            ip link delete eth0
            ip tuntap add eth0 mode tap
            ip link set eth0 address $mac_address mtu 1600 up
            ip address add {host["address"]}/16 dev eth0
            for index in $(seq 0 {GUEST_COUNT - 1}); do ip tuntap add guest$index mode tap; done""")
        underlay_id = testbed.run_shell("underlay", """
            ip tuntap add ring mode tap
            ip link set ring mtu 1600 master switch up
            sleep infinity >/dev/null 2>&1 & echo $!""").strip()
        self.start_load("--tap=ring", prefix=("nsenter", f"--net=/proc/{underlay_id}/ns/net"))
        environment = Path(f"/proc/{host['pid']}/environ").read_text()
        daemon = self.start_process(
            "nsenter", f"--net=/proc/{host['pid']}/ns/net", program_directory / "blocknat-vhost", "--log-level=error",
            f"--socket-directory={self.directory}/guests", f"--cpus={format_cpus(self.packet_cpus)}",
            f"--threads={self.thread_count}",
            f"--uplink=dpdk:eth0:net_vhost0,client=1,queues={self.thread_count},iface={self.directory}/nic",
            "--pin-directory", re.findall("BLOCKNAT_PIN_DIRECTORY=([^\0]+)", environment)[-1])
        vms = [{"name": f"guest{index}", "gateway": f"shop{index}", "host": "host-0", "address": private,
                "interface": f"guest{index}"} for index, (private, _) in enumerate(addresses)]
        subprocess.run([testbed.program, "apply", "--wait", "-f", "-"], input=json.dumps({"vms": vms}), text=True,
                       env=testbed.environment, stdout=subprocess.DEVNULL, check=True)
        self.process_ids = [daemon.pid, host["pid"]]

    def start_ovs(self, ovs_directory: Path) -> None:
        """Each guest has a conntrack zone. Only inbound packets recirculate, to drop the unsolicited ones."""
        self.start_load()
        environment = {**os.environ, "PATH": f"{ovs_directory}/usr/bin:{ovs_directory}/usr/sbin:{os.environ['PATH']}"}
        for name in ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR", "RUNTIME_DIRECTORY"):
            environment[name] = str(self.directory)

        def run_tool(*command: object, input_text: str = "") -> None:
            subprocess.run([str(word) for word in command], env=environment, input=input_text, text=True,
                           stdout=subprocess.DEVNULL, check=True, timeout=START_TIMEOUT_SECONDS)

        database = self.directory / "conf.db"
        run_tool("ovsdb-tool", "create", database, ovs_directory / "usr/share/openvswitch/vswitch.ovsschema")
        self.start_process("ovsdb-server", database, "--remote=punix:db.sock", "-vconsole:err", env=environment)
        wait_until((self.directory / "db.sock").exists, "ovsdb-server")
        # The exact-match cache only slows short connections down.
        settings = ["dpdk-init=true", f"pmd-cpu-mask={1 << self.packet_cpus[0]:#x}", "emc-insert-inv-prob=0",
                    'dpdk-extra="--no-huge -m 1536 --legacy-mem --no-pci --no-shconf --no-telemetry"',
                    "n-revalidator-threads=1", "n-handler-threads=1"]
        run_tool("ovs-vsctl", "--no-wait", "init", "--", "set", "Open_vSwitch", ".",
                 *(f"other_config:{setting}" for setting in settings))
        switch = self.start_process(
            "unshare", "--net", ovs_directory / "usr/lib/openvswitch-switch-dpdk/ovs-vswitchd-dpdk",
            "--unixctl=control.sock", "-vconsole:err", env=environment)
        self.process_ids = [switch.pid]
        zones = range(1, GUEST_COUNT + 1)
        commands = ["add-br br0", "set Bridge br0 datapath_type=netdev fail_mode=secure",
                    "--id=@datapath create Datapath datapath_version=0",
                    "set Open_vSwitch . datapaths:netdev=@datapath"]
        for port, name in [(OVS_UPLINK_PORT, "nic"), *((zone, f"guests/guest{zone - 1}") for zone in zones)]:
            commands += [f"add-port br0 port{port}",
                         f"set Interface port{port} type=dpdkvhostuserclient ofport_request={port} "
                         f"options:vhost-server-path={self.directory / name}"]
        run_tool("ovs-vsctl", *" -- ".join(commands).split())
        timeouts = f"tcp_time_wait={REUSE_DELAY_SECONDS} tcp_close={REUSE_DELAY_SECONDS}"
        run_tool("ovs-vsctl", *" -- ".join(f"add-zone-tp netdev zone={zone} {timeouts}" for zone in zones).split())
        flows = ""
        for zone in zones:
            private, public = get_addresses(zone - 1)
            flows += (f"in_port={zone},ip,nw_src={private},actions="
                      f"ct(commit,zone={zone},nat(src={public}:1024-65535,random)),output:{OVS_UPLINK_PORT}\n"
                      f"in_port={OVS_UPLINK_PORT},ip,nw_dst={public},actions=ct(zone={zone},nat,table=1)\n"
                      f"table=1,ct_state=+trk+est,ct_zone={zone},actions=output:{zone}\n")
        run_tool("ovs-ofctl", "add-flows", "br0", "-", input_text=flows)
        run_tool("ovs-appctl", "--target", self.directory / "control.sock", "dpctl/ct-set-maxconns", 16_000_000)
