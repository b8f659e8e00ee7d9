"""Throttled nodes at four times their capacity refuse the heavy tenants' excess, and harm nobody else."""

import pytest
import yaml

from sim_runner import SCENARIO_DIRECTORY, run_scenario


@pytest.mark.parametrize("name", ["borders", "hosts"])
def test_overload_is_refused_and_ends_with_its_cause(tmp_path, name):
    scenario = yaml.safe_load((SCENARIO_DIRECTORY / f"overload/{name}.yaml").read_text())
    classes = {entry["name"]: entry for entry in scenario["traffic"]}
    # A third of the rates and of the capacity, so that the throttle is the bottleneck on a busy machine too.
    scenario["faults"][0]["mbit_per_second"] //= 3
    scenario.update(duration="13s", traffic=[
        {**classes["quiet"], "rate": 66, "start": "0s"},
        {**classes["flood-4x"], "rate": 8000, "start": "1s", "stop": "7s"},
        {**classes["recovered"], "rate": 500, "start": "11s"}])
    unharmed = {"max_refused_fraction": 0, "max_failed_fraction": 0}
    scenario["expect"] = {"quiet": unharmed, "recovered": unharmed,
                          "flood-4x": {"min_refused_fraction": 0.5, "max_failed_fraction": 0.01}}
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))

    report = run_scenario(tmp_path / "scenario.yaml", tmp_path)

    assert report["classes"]["flood-4x"]["established"] > 4000
