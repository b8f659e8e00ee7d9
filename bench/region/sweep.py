#!/usr/bin/python3
"""Runs variants of the region scenario and prints one Markdown table row per run.

Every combination of the listed values runs, --repeats times. Builds alternate fastest, so that
drift in the machine's speed affects them alike. Unknown options go to `blocknat sim run`.
"""

import argparse
import itertools
import pathlib
import sys
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

COLUMNS = ["Build", "Hosts", "Hosts per process", "Connections/s", "Per NAT core", "Live", "Leases",
           "Set-up p50 / p99 / p99.9 / max (ms)", "Refused or failed", "Violations",
           "Cores: agent / border / controller / store / simulator"]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario", type=pathlib.Path, default=simulator.SCENARIO_DIRECTORY / "region/peak.yaml")
    parser.add_argument("--builds", type=pathlib.Path, nargs="+", default=[simulator.BINARY_DIRECTORY],
                        help="directories with the programs")
    parser.add_argument("--loads", type=float, nargs="+", default=[1.0], help="factors on the rate per VM")
    parser.add_argument("--sizes", type=float, nargs="+", default=[1.0],
                        help="factors on the hosts, borders, tenants, VMs and rate")
    parser.add_argument("--hosts-per-process", type=int, nargs="+", default=[215])
    parser.add_argument("--warmup", help="replaces the scenario's warmup, such as 10s")
    parser.add_argument("--duration", help="replaces the scenario's duration")
    parser.add_argument("--repeats", type=int, default=1)
    return parser.parse_known_args()


def make_scenario(options: argparse.Namespace, size: float) -> dict[str, Any]:
    scenario = simulator.read_scenario(options.scenario)
    scenario["warmup"] = options.warmup or scenario["warmup"]
    scenario["duration"] = options.duration or scenario["duration"]
    for section in [scenario["topology"], *scenario["topology"]["tenants"]]:
        for key in section.keys() & {"hosts", "borders", "count", "vms"}:
            section[key] = max(1, round(section[key] * size))
    return scenario


def format_measurements(report: dict[str, Any]) -> list[str]:
    total = report["total"]
    duration_seconds = total["established"] / report["connections_per_second"]
    counts = [report[key] for key in ("hosts_per_process", "connections_per_second", "connections_per_cpu_second",
                                      "peak_live_connections", "lease_count")]
    return [*(f"{count:,.0f}" for count in counts),
            " / ".join(f"{microseconds / 1000:.1f}" for microseconds in total["setup_us"].values()),
            f"{(total['refused'] + total['failed']) / total['offered']:.4%}",
            str(sum(report["violations"].values())),
            " / ".join(f"{seconds / duration_seconds:.2f}" for seconds in report["cpu_seconds"].values())]


def print_row(cells: list[str]) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    options, extra_arguments = parse_arguments()
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    for _, size, load, hosts_per_process, build_index in itertools.product(
            range(options.repeats), options.sizes, options.loads, options.hosts_per_process,
            range(len(options.builds))):
        scenario = make_scenario(options, size)
        arguments = [f"--rate-scale={size * load}", f"--hosts-per-process={hosts_per_process}", *extra_arguments]
        report = simulator.run_scenario(scenario, arguments, options.builds[build_index])
        print_row([str(build_index), str(scenario["topology"]["hosts"]), *format_measurements(report)])


if __name__ == "__main__":
    main()
