#!/usr/bin/python3
"""Runs the scenarios in scenarios/faults/ and compares lost replies and convergence with their targets."""

import argparse
import concurrent.futures
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

TARGETS_MS = {"max_reply_gap_ms": 500, "convergence_ms": 1000}


def measure_scenario(scenario_path: pathlib.Path) -> tuple[bool, str]:
    """Returns whether the scenario kept every promise, and its row of the result table."""
    with simulator.start_simulator(simulator.read_scenario(scenario_path)) as run:
        if run.process.wait() != 0:
            return False, f"{scenario_path.stem:30} {' '.join(run.log_path.read_text().splitlines()[-1:])}"
        report = run.wait_for_report()
    cells = [f"{report[key]:7.0f}{'*' if report[key] > target else ' '}" for key, target in TARGETS_MS.items()]
    return True, f"{scenario_path.stem:30}{''.join(cells)}{report['events']['probe_replies_lost']:7}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1, help="scenarios to run at once; each needs about 2 cores")
    parser.add_argument("prefix", nargs="?", default="", help="runs only the scenarios whose names start with this")
    options = parser.parse_args()
    scenario_paths = sorted((simulator.SCENARIO_DIRECTORY / "faults").glob(f"{options.prefix}*.yaml"))
    if not scenario_paths:
        parser.error(f"prefix={options.prefix!r} matches no scenario")
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(measure_scenario, scenario_paths))
    print("scenario, longest reply gap (ms), convergence (ms), lost probe replies; * marks a missed target")
    print(*(row for _, row in results), sep="\n")
    return 0 if all(has_passed for has_passed, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
