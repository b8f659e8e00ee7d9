"""Fixtures and commands for tests of a hypervisor's own firewall rules."""

import itertools
import operator

import pytest

from attachments import FAST_PATH_MODES, declare_vm, get_link, run_ip_commands, start_region, wait_for_guest
from dev_cluster import DevCluster, can_create_namespaces, wait_until

VM_INDEXES = itertools.count(1)


def make_nft_command(family, hook, match):
    return (f"nft 'table {family} guard {{{{ chain filter {{{{ type filter hook {hook} priority 0; "
            f"{match} drop; }}}}; }}}}'")


def make_tc_command(direction, port_offset):
    """A classic BPF filter that drops the frames with {port} at `port_offset`."""
    return (f"tc qdisc replace dev {{interface}} clsact; tc filter add dev {{interface}} {direction} bpf da "
            f"bytecode '4,40 0 0 {port_offset},21 0 1 {{port}},6 0 0 2,6 0 0 0'")


REQUEST = "iifname {interface} udp dport {port}"
REPLY = "oifname {interface} udp sport {port}"
# Each value has the direction in which the command drops UDP to or from the server's {port}.
INTERFACE_RULES = {
    "netdev-ingress": ("request", make_nft_command("netdev", "ingress device {interface}", REQUEST)),
    "netdev-egress": ("reply", make_nft_command("netdev", "egress device {interface}", "udp sport {port}")),
    "inet-ingress": ("request", make_nft_command("inet", "ingress device {interface}", REQUEST)),
    "tc-ingress": ("request", make_tc_command("ingress", 36)),
    "tc-egress": ("reply", make_tc_command("egress", 34)),
}
BRIDGE_RULES = {
    "bridge-prerouting": ("request", make_nft_command("bridge", "prerouting", REQUEST)),
    "bridge-forward-request": ("request", make_nft_command("bridge", "forward", REQUEST)),
    "bridge-forward-reply": ("reply", make_nft_command("bridge", "forward", REPLY)),
    # The next three have the form of libvirt's nwfilter rules.
    "ebtables-request": ("request", "ebtables -t nat -A PREROUTING -i {interface} -p IPv4 --ip-proto udp "
                                    "--ip-dport {port} -j DROP"),
    "ebtables-reply": ("reply", "ebtables -t nat -A POSTROUTING -o {interface} -p IPv4 --ip-proto udp "
                                "--ip-sport {port} -j DROP"),
    "iptables-physdev": ("reply", "sysctl -w net.bridge.bridge-nf-call-iptables=1; iptables -A FORWARD -m physdev "
                                  "--physdev-is-bridged --physdev-out {interface} -p udp --sport {port} -j DROP"),
    "inet-table-named-blocknat": ("request", "sysctl -w net.bridge.bridge-nf-call-iptables=1; " + make_nft_command(
        "inet", "forward", "udp dport {port}").replace("guard", "blocknat")),
}
# Only a routed packet passes these.
FORWARDING_RULES = {
    "inet-prerouting": ("request", make_nft_command("inet", "prerouting", REQUEST)),
    "inet-forward-reply": ("reply", make_nft_command("inet", "forward", REPLY)),
    "ip-forward-address": ("request", make_nft_command("ip", "forward", "ip saddr {address} udp dport {port}")),
    "ip-postrouting-index": ("reply", make_nft_command("ip", "postrouting", "oif {interface} udp sport {port}")),
    "iptables-jump": ("request", "iptables -N guests; iptables -A FORWARD -i port+ -j guests;"
                                 "iptables -A guests -p udp --dport {port} -j REJECT"),
    "legacy-raw": ("request", "iptables-legacy -t raw -A PREROUTING -i {interface} -p udp --dport {port} -j DROP"),
    "legacy-reply": ("reply", "iptables-legacy -A FORWARD -o {interface} -p udp --sport {port} -j DROP"),
    "netdev-last": ("request", make_nft_command("netdev", "ingress device {interface}", REQUEST).replace(
        "priority 0", "priority 2147483647")),
}


def run_region(tmp_path_factory, fast_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    started = start_region(DevCluster(tmp_path_factory.mktemp("dev")), fast_path)
    yield started
    started.print_logs()
    started.stop()


@pytest.fixture(scope="module", params=FAST_PATH_MODES)
def cluster(request, tmp_path_factory):
    yield from run_region(tmp_path_factory, request.param)


class Vm:
    def __init__(self, cluster, bridge=None, address=None, gateway="shop", scheme=""):
        index = next(VM_INDEXES)
        self.cluster = cluster
        self.name = f"vm-{index}"
        self.interface = f"port{index}"
        self.address = address or f"10.0.0.{index}"
        declare_vm(cluster, self.name, self.address, scheme + self.interface, gateway=gateway)
        wait_until(lambda: get_link(cluster, "host-0", self.interface))
        if bridge:
            run_ip_commands(cluster, "host-0", f"link set {self.interface} master {bridge}")
        wait_for_guest(cluster, self.name)

    def run_on_host(self, script, **values):
        script = script.format(interface=self.interface, address=self.address, **values)
        return self.cluster.run_in("host-0", "sh", "-ec", script).stdout


@pytest.fixture
def create_vm(cluster):
    """Returns Vm's constructor. The test has the bridge br0, and leaves no VM or rule."""
    vms = []

    def create(*arguments, **options):
        vms.append(Vm(cluster, *arguments, **options))
        return vms[-1]

    run_ip_commands(cluster, "host-0", "link add br0 up type bridge")
    yield create
    for vm in vms:
        cluster.run_cli("delete", "--yes", "vms", vm.name)
    wait_until(lambda: "bngw" not in cluster.run_in("host-0", "ip", "link").stdout, description="no gateway port")
    cluster.run_in("host-0", "sh", "-c", """nft flush ruleset; ip link delete br0; ip link delete shaper
        for table in $(cat /proc/net/ip_tables_names); do iptables-legacy -t $table -F; done""", check=False)


def wait_for_path(cluster, path, vm_count=1):
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path=path) == vm_count,
               description=f"{vm_count} VMs on path={path}")


def assert_kernel_forwards(cluster, flow):
    def read_counts():
        return [cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction=direction)
                for direction in ("outbound", "inbound")]

    def is_in_kernel():
        initial_counts = read_counts()
        return flow.passes_both() and all(map(operator.gt, read_counts(), initial_counts))

    if cluster.has_fast_path:
        wait_until(is_in_kernel)
