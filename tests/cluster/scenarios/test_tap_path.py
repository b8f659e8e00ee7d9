"""`blocknat sim run --packet-path tap`: scenarios on network devices, through the kernel programs."""

import subprocess

import pytest

from dev_cluster import can_create_namespaces, get_largest_map_size
from sim_runner import SCENARIO_DIRECTORY, run_scenario, start_scenario

needs_namespaces = pytest.mark.skipif(not can_create_namespaces(), reason="creating network namespaces requires root")

SMALL_SCENARIO = """
duration: 2s
warmup: 1s
topology:
  controllers: 1
  borders: 1
  hosts: 2
  tenants: [{name: shop, count: 4, vms: 4}]
traffic:
  - {name: web, tenants: shop, rate: 200, destinations: {count: 100}, reply_bytes: 4000}
  - {name: dns, tenants: shop, protocol: dns, rate: 50}
"""


def write_scenario(directory, text):
    path = directory / "scenario.yaml"
    path.write_text(text)
    return path


@needs_namespaces
@pytest.mark.parametrize("nat", ["blocknat", "nftables", "nftables-vxlan", "none"])
def test_each_nat_carries_the_traffic_and_is_charged_its_kernel_time(tmp_path, nat):
    report = run_scenario(write_scenario(tmp_path, SMALL_SCENARIO), tmp_path, "--packet-path", "tap", "--nat", nat)

    assert (report["packet_path"], report["nat"]) == ("tap", nat)
    assert report["total"]["established"] == report["total"]["offered"] > 0
    receive_seconds, port_seconds = report["receive_cpu_seconds"], report["guest_port_cpu_seconds"]
    assert min(receive_seconds["agent"], receive_seconds["border"], port_seconds["agent"]) > 0
    daemon_seconds = report["cpu_seconds"]["agent"] - receive_seconds["agent"] - port_seconds["agent"]
    assert (daemon_seconds > 1e-6) == (nat == "blocknat")


@needs_namespaces
def test_border_allocates_no_large_kernel_map(tmp_path):
    """The allocation of a large map stalls every node on the same CPU."""
    path = write_scenario(tmp_path, SMALL_SCENARIO.replace("duration: 2s", "duration: 60s"))
    with start_scenario(path, "--packet-path", "tap", "--work-directory", tmp_path / "work") as process:
        try:
            assert any("connections/s" in line for line in process.stdout)
            pid = subprocess.check_output(["pgrep", "--full", f"blocknat-border .*{tmp_path}/work/"])
            assert 0 < get_largest_map_size(int(pid)) <= 4 << 20
        finally:
            process.terminate()


@needs_namespaces
@pytest.mark.exclusive
@pytest.mark.parametrize("egress", ["tunnel", "direct"])
def test_promises_hold_through_every_fault_action(tmp_path, egress):
    report = run_scenario(SCENARIO_DIRECTORY / "every-fault.yaml", tmp_path, "--packet-path", "tap",
                          "--egress", egress, "--rate-scale", 0.5)

    tunneled_count = sum(border["outbound"] for border in report["border_packets"])
    assert report["direct_packets"] > tunneled_count if egress == "direct" else report["direct_packets"] == 0
    assert report["convergence_ms"] > 0
    assert all(traffic["established"] > 0 for traffic in report["classes"].values())


@needs_namespaces
@pytest.mark.parametrize("fault", ["action: partition, from: [router]", "action: drop_packets, fraction: 0.5"])
def test_network_faults_reach_packets_that_the_kernel_forwards(tmp_path, fault):
    # P4 does not cover the only border's link, so the gap has no limit here.
    path = write_scenario(tmp_path, SMALL_SCENARIO.replace("duration: 2s", "duration: 4s") +
                          f"faults: [{{at: 0s, for: 2s, target: border, {fault}}}]\n"
                          "expect_cluster: {max_reply_gap: 1m}\n")
    report = run_scenario(path, tmp_path, "--packet-path", "tap")

    assert report["events"]["probe_replies_lost"] >= 50


@pytest.mark.parametrize("arguments, expected_error", [
    (["--egress", "direct"], "requires --packet-path=tap"),
    (["--nat", "none"], "requires --packet-path=tap"),
    (["--packet-path", "tap", "--hosts-per-process", 2], "requires --hosts-per-process=1"),
    (["--packet-path", "tap", "--nat", "nftables"], "one border, one VM per tenant and no faults"),
])
def test_unsupported_combination_exits_with_status_2(arguments, expected_error):
    process = start_scenario(SCENARIO_DIRECTORY / "smoke.yaml", *arguments)
    output, _ = process.communicate(timeout=30)

    assert process.returncode == 2 and expected_error in output
