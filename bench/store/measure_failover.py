#!/usr/bin/python3
"""Measures how long grants stop after each kind of controller fault, on a local cluster under load."""

import argparse
import collections
import contextlib
import json
import pathlib
import statistics
import sys
import threading
import time

import yaml

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

FAULT_INTERVAL_SECONDS = 10
POLL_INTERVAL_SECONDS = 0.01
FAULTS: dict[str, list[dict[str, object]]] = {
    "leader killed": [{"action": "kill", "target": "leader", "for": "4s"}],
    "leader paused": [{"action": "pause", "target": "leader", "for": "4s"}],
    "all three restarted": [{"action": "kill", "target": "controller", "count": "all", "for": "10ms"}],
    "two killed, one restarted": [{"action": "kill", "target": "controller", "indexes": [0], "for": "6s"},
                                  {"action": "kill", "target": "controller", "indexes": [1], "for": "10ms"}],
}


def build_scenario(fault_names: list[str]) -> dict[str, object]:
    """No port is released, so the lease count grows by about 50 a second."""
    return {
        "name": "failover", "seed": 1, "warmup": "2s", "duration": f"{len(fault_names) * FAULT_INTERVAL_SECONDS}s",
        "topology": {"controllers": 3, "borders": 4, "hosts": 16, "tenants": [
            {"name": "shop", "count": 4, "vms": 64, "addresses": 8, "gateway": {"reuse_delay": "10m"}}]},
        "traffic": [{"name": "web", "tenants": "shop", "protocol": "tcp", "rate": 3200, "destinations": {"count": 1}}],
        "faults": [dict(fault, at=f"{1 + index * FAULT_INTERVAL_SECONDS}s")
                   for index, name in enumerate(fault_names) for fault in FAULTS[name]],
    }


def poll_lease_count(address: str, samples: list[tuple[float, int]]) -> None:
    while True:
        with contextlib.suppress(OSError):
            status = json.loads(simulator.fetch_text(f"http://{address}:9470/status", timeout_seconds=1))
            samples.append((time.monotonic(), status["lease_count"]))
        time.sleep(POLL_INTERVAL_SECONDS)


def find_longest_gap(samples: list[tuple[float, int]], fault_time: float) -> float:
    """Returns the longest time without a new highest lease count, around the fault and its end."""
    longest_gap, grant_time, highest_count = 0.0, 0.0, 0
    for sample_time, lease_count in sorted(samples):
        if fault_time - 1 < grant_time < fault_time + FAULT_INTERVAL_SECONDS - 2:
            longest_gap = max(longest_gap, sample_time - grant_time)
        if lease_count > highest_count:
            grant_time, highest_count = sample_time, lease_count
    return longest_gap


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5, choices=range(1, 11))
    parser.add_argument("--binary-directory", type=pathlib.Path, default=simulator.BINARY_DIRECTORY)
    options = parser.parse_args()
    fault_names = list(FAULTS) * options.repeats
    samples: list[tuple[float, int]] = []
    with simulator.start_simulator(build_scenario(fault_names), binary_directory=options.binary_directory) as run:
        run.wait_for_log_text("connections/s")
        for server in yaml.safe_load(run.context_path.read_text())["servers"]:
            threading.Thread(target=poll_lease_count, args=(server.split(":")[0], samples), daemon=True).start()
        run.wait_for_log_text("fault started")
        first_fault_time = time.monotonic()
        exit_status = run.process.wait()
        print(*run.log_path.read_text().splitlines()[-3:], sep="\n")
    gaps = collections.defaultdict(list)
    for index, name in enumerate(fault_names):
        gaps[name].append(find_longest_gap(samples, first_fault_time + index * FAULT_INTERVAL_SECONDS))
    for name, values in gaps.items():
        print(f"{name:26} median {statistics.median(values):.2f} s, range {min(values):.2f} to {max(values):.2f} s")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
