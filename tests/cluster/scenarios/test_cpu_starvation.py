"""Overload may cost connections, but never a right answer."""

import os

from sim_runner import SCENARIO_DIRECTORY, run_scenario


def test_promises_hold_on_one_overloaded_cpu(tmp_path):
    report = run_scenario(SCENARIO_DIRECTORY / "cpu-starvation.yaml", tmp_path, "--vm-workers", 10,
                          expected_status=None,
                          command_prefix=["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))])

    # Every kind of violation that occurred has an example.
    assert [example for example in report["violation_examples"] if "no reply until the end" not in example] == []
    assert [failure for failure in report["failures"] if "broken_flows" not in failure] == []
    assert report["events"]["retransmissions"] > 1000, "the run must overload the CPU"
    assert report["run_queue_seconds"]["agent"] > report["cpu_seconds"]["agent"]
    assert 0 < report["max_run_queue_seconds"]["agent"] < report["run_queue_seconds"]["agent"]
    assert report["steal_seconds"] >= 0
    assert report["classes"]["udp"]["established"] > 1000
