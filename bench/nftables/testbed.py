"""One VM, one hypervisor and one border in network namespaces, with any of the compared NATs on them."""

import contextlib
import dataclasses
import json
import os
import pathlib
import subprocess
import tempfile
from collections.abc import Iterator

BINARY_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "build/bin"
# The bytes that each system's tunnel adds.
SYSTEMS = {"blocknat": 52, "blocknat-user": 52, "snat": 0, "snat-vxlan": 50}
PORTS_PER_ADDRESS = 64512

# An interface named vnetN would stay pinned to the MAC address of the development cluster's own guest.
REGION = """
gateways: [{name: shop, tenant: acme, addresses: [203.0.113.1], %s}]
vms: [{name: vm, gateway: shop, host: host-0, address: 10.0.0.5, interface: guest0}]
"""
# nat_load has the same two addresses.
VM_MAC_ADDRESS = "02:00:00:00:00:01"
GATEWAY_MAC_ADDRESS = "02:62:0a:00:00:05"

# Like blocknat, the peer chooses unpredictable ports.
SNAT_RULES = """
table ip nat {
  chain postrouting {
    type nat hook postrouting priority srcnat
    ip saddr 10.0.0.5 meta l4proto {tcp, udp} snat to 203.0.113.1:1024-65535 fully-random
  }
}
"""
UNTRACKED_TUNNEL_RULES = """
table ip raw {
  chain prerouting { type filter hook prerouting priority raw; iif eth0 notrack; }
  chain output { type filter hook output priority raw; notrack; }
}
"""


@dataclasses.dataclass(frozen=True)
class PathEnd:
    """A device on which the generator can take packets off the path."""
    namespace: str
    device: str
    is_tunneled: bool = False
    is_tap_device: bool = False


# The client's and the server's end of each path, in nat_load's order.
PATHS = {
    "direct": (PathEnd("vm", "direct"), PathEnd("router", "direct")),
    "hypervisor": (PathEnd("vm", "eth0"), PathEnd("underlay", "port2", is_tunneled=True)),
    "border": (PathEnd("underlay", "port1", is_tunneled=True), PathEnd("router", "border0")),
}
TAP_DEVICE_PATHS = PATHS | {
    "direct": (PathEnd("router", "direct", is_tap_device=True), PATHS["direct"][1]),
    "hypervisor": (PathEnd("host-0", "guest0", is_tap_device=True), PATHS["hypervisor"][1]),
}


@dataclasses.dataclass(frozen=True)
class Settings:
    # The size of each system's kernel flow table. This is the default of both.
    flow_capacity: int = 1 << 18
    # YAML fields of blocknat's gateway.
    gateway_fields: str = ""
    # The VM is behind a TAP device, as under QEMU, instead of a veth pair.
    has_tap_device: bool = False


class Testbed:
    def __init__(self, directory: str, system: str, program_directory: pathlib.Path = BINARY_DIRECTORY) -> None:
        self.system = system
        self.program = program_directory / "blocknat"
        self.paths = PATHS
        self.environment = {**os.environ, "BLOCKNAT_DEV_DIR": directory}
        self.namespace_paths: dict[str, str] = {}
        # The process ID of the daemon on each path.
        self.daemon_ids: dict[str, int] = {}

    def run_dev(self, *arguments: object, input_text: str = "") -> str:
        return subprocess.run([self.program, "dev", *map(str, arguments)], env=self.environment,
                              input=input_text, stdout=subprocess.PIPE, text=True, check=True).stdout

    def run_shell(self, namespace: str, script: str) -> str:
        return self.run_dev("exec", namespace, "--", "sh", "-e", input_text=script)

    def start_nodes(self, manifest_prefix: str, gateway_fields: str) -> None:
        mode = "on" if self.system == "blocknat" else "off"
        self.run_dev("up", "--hosts=1", "--borders=1", "--controllers=1", "--file=-",
                     f"--agent-argument=--fast-path={mode}", f"--border-argument=--fast-path={mode}",
                     input_text=manifest_prefix + REGION % gateway_fields)
        for namespace in ("vm", "host-0", "underlay", "router", "internet"):
            process_id = self.run_shell(namespace, "sleep infinity >/dev/null 2>&1 & echo $!").strip()
            self.namespace_paths[namespace] = f"/proc/{process_id}/ns/net"

    def start(self, settings: Settings) -> None:
        self.start_nodes("", settings.gateway_fields)
        if settings.has_tap_device:
            self.paths = TAP_DEVICE_PATHS
            self.run_shell("host-0", "ip link delete guest0")
            for namespace, device in (("host-0", "guest0"), ("router", "direct")):
                self.run_shell(namespace, f"""
                    ip tuntap add {device} mode tap
                    tc qdisc add dev {device} root noqueue
                    ip link set {device} up""")
        else:
            self.run_shell("vm", f"ip link add direct up type veth peer direct netns {self.namespace_paths['router']}")
            self.run_shell("router", "ip link set direct up")
        for client, server in self.paths.values():
            if not client.is_tap_device:
                self.end_path_at(client, address_offset=12)
            self.end_path_at(server, address_offset=16)
        self.select_nat()

    def select_nat(self) -> None:
        nodes = {node["name"]: node for node in json.loads(self.run_dev("nodes", "-o", "json"))}
        if self.system.startswith("blocknat"):
            self.daemon_ids = {"hypervisor": nodes["host-0"]["pid"], "border": nodes["border-0"]["pid"]}
        else:
            self.run_dev("kill", "host-0", "border-0", "controller-0")
            self.configure_nftables(nodes["host-0"]["address"], nodes["border-0"]["address"])

    def configure_nftables(self, host_address: str, border_address: str) -> None:
        has_tunnel = self.system == "snat-vxlan"
        self.run_dev("exec", "host-0", "--", "nft", "-f", "-",
                     input_text=SNAT_RULES + (UNTRACKED_TUNNEL_RULES if has_tunnel else ""))
        if has_tunnel:
            for index, (namespace, local, remote) in enumerate(
                    [("host-0", host_address, border_address), ("border-0", border_address, host_address)], 1):
                self.run_shell(namespace, f"""
                    ip link add tunnel up mtu 1500 type vxlan id 1 local {local} remote {remote} dstport 4789 \\
                        nolearning noudpcsum
                    ip address add 172.16.0.{index}/30 dev tunnel""")
            host_address, border_address = "172.16.0.1", "172.16.0.2"
        self.run_shell("host-0", f"""
            ip link set guest0 address {GATEWAY_MAC_ADDRESS}
            ip address add 169.254.1.1/32 dev guest0
            ip route add 10.0.0.5 dev guest0
            ip neighbor add 10.0.0.5 lladdr {VM_MAC_ADDRESS} dev guest0
            ip route add default via {border_address}
            echo 1 >/proc/sys/net/ipv4/ip_forward
            echo 0 >/proc/sys/net/ipv4/ip_early_demux
            cd /proc/sys/net/netfilter
            echo 0 >nf_conntrack_checksum
            echo 120 >nf_conntrack_udp_timeout""")
        self.run_shell("border-0", f"""
            ip rule delete iif uplink
            echo 0 >/proc/sys/net/ipv4/ip_early_demux
            ip route add 203.0.113.1 via {host_address}""")
        self.run_shell("router", "ip route add 203.0.113.1 via 192.0.2.2")

    def flush_conntrack_table(self) -> None:
        if not self.daemon_ids:
            self.run_shell("host-0", "conntrack --flush 2>&1")

    def get_encapsulation_size(self, end: PathEnd) -> int:
        return SYSTEMS[self.system] if end.is_tunneled else 0

    def end_path_at(self, end: PathEnd, address_offset: int) -> None:
        """Drops the generator's packets (198.18.0.0/16) right after its socket on `end` has seen them."""
        offset = 8 * (self.get_encapsulation_size(end) + address_offset)
        self.run_shell(end.namespace, f"""nft 'table netdev end_{end.device} {{
            chain ingress {{
                type filter hook ingress device {end.device} priority 0
                @nh,{offset},16 0xc612 drop
            }}
        }}'""")

    def list_daemon_threads(self, path: str) -> list[pathlib.Path]:
        return list(pathlib.Path(f"/proc/{self.daemon_ids[path]}/task").iterdir()) if path in self.daemon_ids else []


@contextlib.contextmanager
def open_testbed(system: str, settings: Settings) -> Iterator[Testbed]:
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(directory, system)
        try:
            testbed.start(settings)
            yield testbed
        finally:
            testbed.run_dev("down")


@contextlib.contextmanager
def resize_conntrack_table(bucket_count: int) -> Iterator[None]:
    """Sizes the peer's tables for the benchmark's flows. These two parameters are machine-wide."""
    with contextlib.ExitStack() as stack:
        for name, value in (("nf_conntrack_max", 1 << 22), ("nf_conntrack_buckets", bucket_count)):
            path = pathlib.Path("/proc/sys/net/netfilter", name)
            stack.callback(path.write_text, path.read_text())
            path.write_text(str(value))
        yield
