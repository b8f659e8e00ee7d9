"""A VM changes its path only for a reason, and loses few packets when it does (HP2)."""

import pathlib
import shutil
import time

import pytest

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, run_ip_commands, start_region, wait_for_guest
from datagram_streams import DatagramStreams
from dev_cluster import wait_until
from known_bugs import assert_fixed

pytestmark = list(FAST_PATH_MODES[0].marks)


@pytest.fixture
def cluster(create_cluster):
    return start_region(create_cluster(), "on")


def wait_for_path(cluster, path, vm_count=1):
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path=path) == vm_count,
               description=f"{vm_count} VMs on path={path}")


def becomes_true(predicate, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False


@pytest.mark.exclusive
def test_change_of_path_loses_few_packets(cluster):
    names = [f"web{index}" for index in range(20)]
    cluster.apply_manifest(vms=[{"name": name, "gateway": "shop", "host": "host-0", "address": "10.0.0.5",
                                 "interface": name} for name in names])
    for name in names:
        wait_for_guest(cluster, name)

    with DatagramStreams(cluster, flows_per_vm=1, vm_names=names) as streams:
        cluster.run_in("host-0", "nft", f"""table netdev guard {{ chain filter {{ type filter hook ingress \
            devices = {{ {", ".join(names)} }} priority 0; udp dport 1 drop; }}; }}""")
        wait_for_path(cluster, "gateway_port", len(names))
        cluster.run_in("host-0", "nft", "delete table netdev guard")
        wait_for_path(cluster, "direct", len(names))
        loss_duration = len(streams.take_loss_times()) * streams.interval / len(names)

    assert loss_duration < 0.1, f"the average VM lost {loss_duration:.2f} s of packets"


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_flow_passes_at_each_step_of_a_change_of_path(create_cluster, tmp_path, monkeypatch, fast_path):
    hold_path, nft = tmp_path / "held", shutil.which("nft")
    (tmp_path / "nft").write_text(f"""#!/bin/sh
        touch {hold_path}
        while [ -e {hold_path} ] && kill -0 $PPID; do sleep 0.01; done
        exec {nft} "$@" """)
    (tmp_path / "nft").chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path), prepend=":")
        cluster = start_region(create_cluster(), fast_path)
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")

    def has_rules_after_step():
        """Lets the agent's next `nft` run, after checking the flow."""
        if hold_path.exists():
            wait_until(flow.passes_both, description="the flow between two changes of the agent's rules")
            hold_path.unlink()
        return "blocknat" in cluster.run_in("host-0", nft, "list", "tables").stdout

    cluster.run_in("host-0", nft, """table netdev guard { chain filter {
        type filter hook ingress device port0 priority 0; udp dport 1 drop; }; }""")
    wait_until(has_rules_after_step)
    wait_for_path(cluster, "gateway_port")
    cluster.run_in("host-0", nft, "delete table netdev guard")
    wait_until(lambda: not has_rules_after_step(), timeout=60)

    assert "path=user_space" not in (cluster.log_directory / "host-0.log").read_text()


def test_agent_without_sys_admin_keeps_the_direct_path(cluster):
    arguments = pathlib.Path(f"/proc/{cluster.get_nodes()['host-0']['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.run_cli("dev", "power-off", "host-0")
    pin_directory, log_path = cluster.directory / "bpf", cluster.directory / "agent.log"
    pin_directory.mkdir()
    with open(log_path, "w") as log:
        cluster.spawn_in("host-0", "unshare", "--mount", "sh", "-ec", 'mount -t bpf bpf "$0"; exec "$@"', pin_directory,
                         "env", f"BLOCKNAT_PIN_DIRECTORY={pin_directory}",
                         f"BLOCKNAT_MEMORY_FILE={cluster.directory}/memory",
                         "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin",
                         *arguments, stderr=log)
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    UdpFlow.open(cluster, "web")

    has_changed = becomes_true(lambda: "path=gateway_port" in log_path.read_text(), timeout=12)

    assert_fixed(not has_changed, "the VM took path=gateway_port on a host without rules")


def test_first_rule_on_a_bridge_with_stp_waits_for_no_forward_delay(cluster):
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge forward_delay 200 stp_state 1")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    run_ip_commands(cluster, "host-0", "link set port0 master br0")
    wait_until(lambda: cluster.run_in("host-0", "bridge", "link").stdout.count("state forwarding") == 2,
               description="a standby port")
    run_ip_commands(cluster, "host-0", "link set br0 type bridge forward_delay 3000")  # A new port would take 60 s.
    assert "bcast_flood off" in cluster.run_in("host-0", "bridge", "-details", "link").stdout
    allowed, denied = UdpFlow.open(cluster, "web"), UdpFlow.open(cluster, "web")

    cluster.run_in("host-0", "nft", f"""table bridge guard {{ chain filter {{
        type filter hook forward priority 0; udp dport {denied.server_port} drop; }}; }}""")

    wait_for_path(cluster, "gateway_port")
    cluster.run_in("web", "ip", "neigh", "flush", "all")
    wait_until(allowed.passes_both)
    assert not denied.passes_request()


def test_new_mtu_keeps_the_nat_on_a_bridge_with_stp(cluster):
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set port0 master br0")
    cluster.run_in("host-0", "nft", """table bridge guard { chain filter {
        type filter hook forward priority 0; udp dport 1 drop; }; }""")
    wait_for_path(cluster, "gateway_port")
    flow = UdpFlow.open(cluster, "web")
    run_ip_commands(cluster, "host-0", "link set br0 type bridge stp_state 1")
    wait_until(flow.passes_both)

    run_ip_commands(cluster, "host-0", "link set port0 mtu 8000")

    has_stalled = becomes_true(lambda: not becomes_true(flow.passes_both, timeout=3), timeout=8)
    assert_fixed(not has_stalled, "the flow stopped for 3 s")
