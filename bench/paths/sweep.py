"""Raises each system's rate until it saturates, and prints one CSV row per run. See docs/performance/paths.md.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.paths.sweep
"""

import argparse
import csv
import sys
from collections.abc import Iterator

from bench.paths.compare import REFERENCE_SYSTEM, SYSTEMS, add_common_arguments, list_system_arguments
from bench.simulator import Document, read_scenario, run_scenario

COLUMNS = ["system", "round", "connections_per_second", "setup_p99_us", "refused_or_failed", "hypervisor_cores",
           "border_cores"]
DEFAULT_SYSTEMS = ["tunnel", "AF_XDP", "DPDK", "nftables", "nftables+VXLAN", "no NAT"]
DEFAULT_RATES = [5_000, 15_000, 25_000, 35_000, 50_000, 70_000, 100_000, 140_000, 200_000]
WARMUP_SECONDS = 2
MEASURED_SECONDS = 2
# The load is open loop, so saturation shows as a growing queue or as a SYN's retransmission after 1 s.
SATURATION_P99_MICROSECONDS = 200_000


def measure_rate(system: str, rate: int, round_index: int, options: argparse.Namespace) -> Document:
    """Exits if the run breaks a promise."""
    scenario = read_scenario(options.scenario)
    scenario |= {"seed": round_index, "warmup": f"{WARMUP_SECONDS}s", "duration": f"{MEASURED_SECONDS}s"}
    scenario_rate = sum(traffic["rate"] for traffic in scenario["traffic"])
    report = run_scenario(scenario, [f"--rate-scale={rate / scenario_rate}", "--batch-interval=0s",
                                     *list_system_arguments(system, options)])
    if any(report["violations"].values()):
        sys.exit(f"{system} broke a promise at {rate} connections/s: {report['violation_examples']}")
    total = report["total"]
    cores = [round(report["cpu_seconds"][role] / MEASURED_SECONDS, 2) for role in ("agent", "border")]
    return dict(zip(COLUMNS, [system, round_index + 1, rate, total["setup_us"]["p99"],
                              total["refused"] + total["failed"], *cores]))


def measure_round(round_index: int, options: argparse.Namespace) -> Iterator[Document]:
    """The systems take turns at each rate. A saturated one gets no higher rate."""
    systems = list(options.systems)
    for rate in options.rates:
        for system in list(systems):
            row = measure_rate(system, rate, round_index, options)
            if row["setup_p99_us"] > SATURATION_P99_MICROSECONDS:
                systems.remove(system)
            yield row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--systems", nargs="+", choices=[name for name in SYSTEMS if name != REFERENCE_SYSTEM],
                        default=DEFAULT_SYSTEMS)
    parser.add_argument("--rates", type=int, nargs="+", help="offered connections per second, in ascending order",
                        default=DEFAULT_RATES)
    options = parser.parse_args()
    writer = csv.DictWriter(sys.stdout, COLUMNS, lineterminator="\n")
    writer.writeheader()
    for round_index in range(options.rounds):
        for row in measure_round(round_index, options):
            writer.writerow(row)
            sys.stdout.flush()


if __name__ == "__main__":
    main()
