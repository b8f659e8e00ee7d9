"""Compares both egress modes, release 0.1.0 and nftables on TAP devices. See docs/performance/paths.md."""

import argparse
import collections
import os
import statistics
import sys
from pathlib import Path

from bench.simulator import SCENARIO_DIRECTORY, Document, read_scenario, run_scenario

REFERENCE_SYSTEM = "0.1.0"
VHOST_ARGUMENTS = ["--packet-path=vhost-user", "--egress=direct", "--border-argument=--xdp=on"]
ARGUMENTS_BY_SYSTEM: dict[str, list[str]] = {
    "direct+XDP": ["--egress=direct", "--border-argument=--xdp=on"],
    "direct egress": ["--egress=direct"],
    "tunnel": [],
    "AF_XDP": [*VHOST_ARGUMENTS, "--uplink=af-xdp"],
    "DPDK": [*VHOST_ARGUMENTS, "--uplink=dpdk"],
    REFERENCE_SYSTEM: [],
    "nftables": ["--nat=nftables"],
    "nftables+VXLAN": ["--nat=nftables-vxlan"],
    "no NAT": ["--nat=none"],
}
SYSTEMS = list(ARGUMENTS_BY_SYSTEM)
# Long intervals give each thread the batches of a saturated core, at a rate that no system fails to carry.
COST_ARGUMENTS = ["--batch-interval=3ms", "--interrupt-interval=2ms"]
LATENCY_ARGUMENTS = ["--batch-interval=0s", "--interrupt-interval=0s", "--rate-scale=0.1"]
# The warm-up and the measured time with --short.
SHORT_COST_TIMES = {"warmup": "4s", "duration": "3s"}
SHORT_LATENCY_TIMES = {"warmup": "1s", "duration": "2s"}
RATE_ROWS = {
    "Connections/s per core, hypervisor": ["agent"],
    "Connections/s per core, border": ["border"],
    "Connections/s per core, together": ["agent", "border"],
}

Figures = dict[str, float]
# The values of each row, by system.
Table = dict[str, dict[str, list[float]]]


def compute_cost_figures(report: Document) -> Figures:
    connection_count = report["total"]["established"]
    cpu_seconds = report["cpu_seconds"]
    receive_seconds = report["receive_cpu_seconds"]
    port_seconds = report["guest_port_cpu_seconds"]["agent"]
    seconds_by_part = {
        "hypervisor": cpu_seconds["agent"],
        "hypervisor's TAP reads and writes, or kicks": port_seconds,
        "hypervisor's receive thread": receive_seconds["agent"],
        "hypervisor's daemons": cpu_seconds["agent"] - port_seconds - receive_seconds["agent"],
        "border": cpu_seconds["border"],
        "controller and store (not counted)": cpu_seconds["controller"] + cpu_seconds["store"],
    }
    return {
        **{name: connection_count / sum(cpu_seconds[kind] for kind in kinds) for name, kinds in RATE_ROWS.items()},
        **{f"µs per connection, {part}": 1e6 * max(seconds, 0) / connection_count
           for part, seconds in seconds_by_part.items()},
        "Direct packets, %": 100 * report["direct_packets"] / (
            report["direct_packets"] + sum(border["outbound"] for border in report["border_packets"])),
        "Retransmissions": report["events"]["retransmissions"],
    }


def compute_latency_figures(report: Document) -> Figures:
    return {f"Set-up {quantile}, µs": report["total"]["setup_us"][quantile] for quantile in ("p50", "p99")}


def list_system_arguments(system: str, options: argparse.Namespace) -> list[str]:
    if system == REFERENCE_SYSTEM:
        return ["--packet-path=tap", f"--daemon-directory={options.reference_directory}"]
    arguments = ARGUMENTS_BY_SYSTEM[system]
    return arguments if VHOST_ARGUMENTS[0] in arguments else ["--packet-path=tap", *arguments]


def measure_systems(options: argparse.Namespace) -> Table:
    """Runs the systems in turn, in each round. Exits if a run breaks a promise or an expectation."""
    table: Table = collections.defaultdict(lambda: collections.defaultdict(list))
    for arguments, short_times, compute_figures in ((COST_ARGUMENTS, SHORT_COST_TIMES, compute_cost_figures),
                                                    (LATENCY_ARGUMENTS, SHORT_LATENCY_TIMES, compute_latency_figures)):
        scenario = read_scenario(options.scenario) | (short_times if options.short else {})
        for round_index in range(options.rounds):
            for system in options.systems:
                print(f"round {round_index + 1}: {system} {' '.join(arguments)}", file=sys.stderr, flush=True)
                report = run_scenario(scenario | {"seed": round_index},
                                      [*arguments, *list_system_arguments(system, options)])
                if not report["passed"]:
                    sys.exit(f"{system} failed: {report['failures']} {report['violation_examples']}")
                for name, value in compute_figures(report).items():
                    table[name][system].append(value)
    return table


def format_cell(values: list[float], digit_count: int) -> str:
    median, minimum, maximum = (f"{value:,.{digit_count}f}"
                                for value in (statistics.median(values), min(values), max(values)))
    return f"{median} ({minimum}-{maximum})"


def print_table(table: Table, systems: list[str]) -> None:
    print(f"| median (minimum-maximum), {len(os.sched_getaffinity(0))} CPUs |", " | ".join(systems), "|")
    print("| --- " * (len(systems) + 1) + "|")
    # The most important rows come last, where a truncated log keeps them.
    for name, row in sorted(table.items(), key=lambda item: item[0] in RATE_ROWS):
        digit_count = 1 if name.startswith("µs") else 0
        print(f"| {name} |", " | ".join(format_cell(row[system], digit_count) for system in systems), "|")
    if REFERENCE_SYSTEM in systems:
        for name in RATE_ROWS:
            reference_rate = statistics.median(table[name][REFERENCE_SYSTEM])
            ratios = (f"{statistics.median(table[name][system]) / reference_rate:.2f}x" for system in systems)
            print(f"| Ratio to {REFERENCE_SYSTEM}, {name.split(', ')[1]} |", " | ".join(ratios), "|")


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "speed/busy-host.yaml")
    parser.add_argument("--rounds", type=int, default=3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--reference-directory", type=Path, required=True, help="the programs of release 0.1.0")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS[1:],
                        help="default: all but direct+XDP")
    parser.add_argument("--short", action="store_true", help="finish in under 5 minutes instead of 14")
    options = parser.parse_args()
    print_table(measure_systems(options), options.systems)


if __name__ == "__main__":
    main()
