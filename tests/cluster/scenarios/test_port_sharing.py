"""Floors, the reserve and recall on real daemons, with a short reuse delay. scenarios/ports/ has the full size."""

import pytest

from known_bugs import assert_fixed, mark_known_bug
from sim_runner import SCENARIO_DIRECTORY, run_scenario

# The floors take 880 of the 1,008 blocks, so that a low rate drains the pool. A VM reuses its closed
# tuples at once, so only live connections use up its ports.
CRAWLERS_SCENARIO = """
name: crawlers
seed: 4
duration: 20s
topology:
  borders: 1
  hosts: 4
  tenants:
    - {name: shop, vms: 40, addresses: 1, gateway: {min_ports_per_vm: 1400, reuse_delay: 1s}}
traffic:
  - &crawler {name: crawler, tenants: shop, vms: {first: 0, count: 1}, rate: 2000, lifetime: {median: 8s}}
  - {<<: *crawler, name: neighbours, vms: {first: 1, count: 38}, rate: 190}
  - {<<: *crawler, name: light, vms: {first: 39, count: 1}, rate: 180, start: 7s}
expect:
  crawler: {min_refused_fraction: 0.2}
  neighbours: {max_refused_fraction: 0}
  light: {max_refused_fraction: 0}
"""


def test_crawler_gets_most_shared_ports_and_no_neighbour_is_refused(tmp_path):
    scenario_path = tmp_path / "scenario.yaml"
    scenario_path.write_text(CRAWLERS_SCENARIO)
    report = run_scenario(scenario_path, tmp_path)
    shared_port_count = (1008 - 880) * 64
    before_first_reuse = next(sample for sample in report["timeline"] if sample["at_ms"] >= 7000)
    assert before_first_reuse["classes"]["crawler"]["established"] >= 1408 + 0.8 * shared_port_count


@pytest.mark.parametrize("name", ["time-wait", "dns"])
def test_reused_tuples_cause_no_refusal_or_stall(tmp_path, name):
    report = run_scenario(SCENARIO_DIRECTORY / f"ports/{name}.yaml", tmp_path)

    assert report["total"]["established"] == report["total"]["offered"] > 0
    assert report["events"]["time_wait_conflicts"] == 0


@pytest.mark.parametrize("name", ["two-heavy-vms", "slices", "reboot-on-full-pool"])
def test_each_vm_gets_its_floor_and_its_fair_share(tmp_path, name):
    report = run_scenario(SCENARIO_DIRECTORY / f"ports/{name}.yaml", tmp_path)

    assert all(counts["established"] > 0 for counts in report["classes"].values())


def test_eviction_of_a_vms_own_idle_flows_is_no_violation(tmp_path):
    report = run_scenario(SCENARIO_DIRECTORY / "ports/idle-flow-eviction.yaml", tmp_path)

    assert report["refusal_reasons"]["pool_exhausted"] > 0
    samples = [sample["classes"]["datagrams"]["established"] for sample in report["timeline"]]
    assert samples[-1] > samples[28], "no flow was evicted"


@mark_known_bug("N124", "crawlers that start late count as light, and use the reserve", is_race=True)
def test_late_crawlers_leave_the_reserve_to_light_vms(tmp_path):
    classes = run_scenario(SCENARIO_DIRECTORY / "ports/late-crawlers.yaml", tmp_path, expected_status=None)["classes"]

    assert classes["light"]["established"] > 0
    assert_fixed(classes["light"]["refused"] == 0, f"{classes['light']['refused']} light connections were refused")
