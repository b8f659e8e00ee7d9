"""Compares the CPU cost of bulk TCP and QUIC-like UDP. See docs/performance/paths.md."""

import argparse
import collections
import contextlib
import signal
import statistics
import time
from pathlib import Path

from bench.bulk.wired_testbed import System, open_wired_testbed

REFERENCE_SYSTEM = "nftables+VXLAN"
SYSTEMS = {
    "tunnel": System(),
    "direct egress": System(egress="direct"),
    REFERENCE_SYSTEM: System(nat="snat-vxlan"),
    "the same with UDP GRO": System(nat="snat-vxlan", script="ethtool --offload tunnel rx-udp-gro-forwarding on"),
}
FLAGS_BY_WORKLOAD: dict[str, list[str]] = {
    "TCP upload": [], "TCP download": ["--download"], "UDP upload": ["--udp"], "UDP download": ["--udp", "--download"]}
SLICE_BYTE_COUNT = 100_000_000
# Until the probes have enabled direct egress.
WARMUP_SECONDS = 3

# The values of each row, by system.
Table = dict[str, dict[str, list[float]]]


def compute_figures(totals: dict[str, float], byte_count: int) -> dict[str, float]:
    seconds = {"hypervisor": totals["hypervisor"], "with the border": totals["hypervisor"] + totals["border"]}
    return {**{f"Gbit/s per core, {name}": 8e-9 * byte_count / value for name, value in seconds.items()},
            "frames per MB to the guest": 1e6 * totals["frames_to_guest"] / byte_count}


def measure_systems(options: argparse.Namespace) -> Table:
    table: Table = collections.defaultdict(lambda: collections.defaultdict(list))
    with contextlib.ExitStack() as stack:
        testbeds = {name: stack.enter_context(open_wired_testbed(SYSTEMS[name])) for name in options.systems}
        for testbed in testbeds.values():
            testbed.run_transfer(1, [])
        time.sleep(WARMUP_SECONDS)
        for workload in options.workloads * options.rounds:
            totals: dict[str, dict[str, float]] = {name: collections.defaultdict(float) for name in testbeds}
            for name, testbed in list(testbeds.items()) * options.slices:
                initial_counters = testbed.read_counters()
                testbed.run_transfer(SLICE_BYTE_COUNT, FLAGS_BY_WORKLOAD[workload])
                for counter, value in testbed.read_counters().items():
                    totals[name][counter] += value - initial_counters[counter]
            for name in testbeds:
                for figure, value in compute_figures(totals[name], options.slices * SLICE_BYTE_COUNT).items():
                    table[f"{workload}: {figure}"][name].append(value)
    return table


def format_cell(values: list[float], reference_values: list[float]) -> str:
    median = statistics.median(values)
    ratio = f" {median / statistics.median(reference_values):.2f}x" if reference_values else ""
    return f"{median:.1f} ({min(values):.1f}-{max(values):.1f}){ratio}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--workloads", nargs="+", choices=FLAGS_BY_WORKLOAD, default=list(FLAGS_BY_WORKLOAD))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--slices", type=int, default=4, help="turns of 100 MB for each system in a round")
    parser.add_argument("--reference-directory", type=Path, help="also measure the programs of another build")
    options = parser.parse_args()
    if options.reference_directory:
        SYSTEMS["reference"] = System(program_directory=options.reference_directory)
        options.systems.append("reference")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    table = measure_systems(options)
    print("| median (minimum-maximum) |", " | ".join(options.systems), "|")
    print("| --- " * (len(options.systems) + 1) + "|")
    for name, row in table.items():
        reference_values = row[REFERENCE_SYSTEM] if "Gbit" in name else []
        cells = (format_cell(row[system], reference_values) for system in options.systems)
        print(f"| {name} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
