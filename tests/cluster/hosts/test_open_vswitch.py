"""NAT traffic never bypasses the rules of a user-space Open vSwitch."""

import socket

import pytest

from attachments import UdpFlow, declare_vm, get_link, wait_for_guest
from dev_cluster import wait_until
from host_rules import assert_kernel_forwards, cluster, create_vm
from network_namespace import NetworkNamespace

__all__ = ["cluster", "create_vm"]  # Fixtures.

SO_NO_CHECK = 11
REFUSAL = "is a port of Open vSwitch"


@pytest.fixture
def run_with_switch(cluster, tmp_path):
    """Returns a function that runs a script on host-0, which has the switch `switch0`."""
    def run_script(script):
        variables = [f"OVS_{name}DIR={tmp_path}" for name in ("RUN", "LOG", "DB")]
        cluster.run_in("host-0", "env", *variables, "sh", "-ec", script)

    run_script("""ovsdb-tool create; ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock --pidfile --detach
        ovs-vsctl --no-wait init; ovs-vswitchd --pidfile --detach
        ovs-vsctl add-br switch0 -- set bridge switch0 datapath_type=netdev""")
    yield run_script
    run_script("ovs-vsctl del-br switch0; ovs-appctl -t ovs-vswitchd exit; ovs-appctl -t ovsdb-server exit")


def is_refused(cluster, vm):
    return REFUSAL in cluster.run_cli("diagnose", "vm", vm.name, check=False).stdout


def test_vms_own_port_is_refused_also_while_the_switch_is_stopped(cluster, create_vm, run_with_switch):
    vm, neighbor = create_vm(), create_vm()
    flow = UdpFlow.open(cluster, vm.name)

    run_with_switch(f"ovs-vsctl add-port switch0 {vm.interface}")
    wait_until(lambda: is_refused(cluster, vm))
    assert not flow.passes_request()
    assert_kernel_forwards(cluster, UdpFlow.open(cluster, neighbor.name))

    run_with_switch("ovs-appctl -t ovs-vswitchd exit")
    try:
        wait_until(lambda: "PROMISC" not in get_link(cluster, "host-0", vm.interface)["flags"])
        # The agent keeps a rule that has disappeared for 3 s, until its next pass.
        assert not flow.passes_request(timeout=3.5)
        create_vm()
        assert not flow.passes_request()
    finally:
        run_with_switch("ovs-vswitchd --pidfile --detach")

    run_with_switch(f"ovs-vsctl del-port {vm.interface}")
    wait_for_guest(cluster, vm.name)


def test_port_that_joins_the_switch_while_the_agent_is_dead_has_no_nat(cluster, create_vm, run_with_switch):
    vm = create_vm()
    flow = UdpFlow.open(cluster, vm.name)
    assert_kernel_forwards(cluster, flow)

    cluster.run_cli("dev", "kill", "host-0")
    try:
        run_with_switch(f"ovs-vsctl add-port switch0 {vm.interface}")
        assert not flow.passes_request()
    finally:
        cluster.run_cli("dev", "start", "host-0")

    wait_until(lambda: is_refused(cluster, vm))


def test_agents_tap_on_the_switch_obeys_its_rules(cluster, run_with_switch):
    with NetworkNamespace.create() as guest:
        # The dev cluster creates no guest for a name with this prefix.
        declare_vm(cluster, "switched", "10.0.2.1", "tap:bn-nat")
        run_with_switch(f"""ip link add guest0 up type veth peer name eth0 netns {guest.path}
            ovs-vsctl add-port switch0 guest0 -- add-port switch0 bn-nat""")
        guest.run_script("ip link set eth0 up; ip address add 10.0.2.1/32 dev eth0; ethtool -K eth0 tx off;"
                         "ip route add default via 169.254.1.1 dev eth0 onlink")
        denied, allowed = (UdpFlow(cluster, guest.call(lambda: socket.socket(type=socket.SOCK_DGRAM))) for _ in "12")
        for flow in denied, allowed:  # The switch cannot complete the offloaded checksums of the test's veths.
            flow.server.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)
        wait_until(lambda: denied.passes_both() and allowed.passes_both())

        run_with_switch(f"ovs-ofctl add-flow switch0 priority=100,udp,tp_dst={denied.server_port},actions=drop")

        wait_until(lambda: not denied.passes_request() and allowed.passes_both())
        cluster.run_cli("delete", "--yes", "vms", "switched")
