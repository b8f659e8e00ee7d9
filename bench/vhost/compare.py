"""Saturates the packet threads between vhost-user rings. See docs/performance/paths.md."""

import argparse
import collections
import contextlib
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from bench.nftables.testbed import BINARY_DIRECTORY
from bench.vhost.systems import System

SYSTEMS = ["blocknat", "no NAT", "OVS"]
# Until every device is connected.
SETTLE_SECONDS = 2
# Until the leases and the tables have grown, and as many flows expire as open.
WARMUP_SECONDS = 6


def measure_system(name: str, options: argparse.Namespace) -> dict[str, float]:
    """Exits if a guest gets a wrong packet."""
    with contextlib.ExitStack() as stack:
        system = System(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, options.threads)
        if name == "no NAT":
            system.start_plain_forwarder()
        elif name == "OVS":
            system.start_ovs(options.ovs_directory.resolve())
        else:
            system.start_blocknat(BINARY_DIRECTORY if name == "blocknat" else options.reference_directory)
        time.sleep(SETTLE_SECONDS)
        print(name, "warm-up:", system.run_load(WARMUP_SECONDS), file=sys.stderr)
        initial_seconds = system.read_cpu_seconds()
        counts = system.run_load(options.seconds)
        cpu_seconds = system.read_cpu_seconds() - initial_seconds
    if counts["wrong"]:
        sys.exit(f"{name} delivered wrong packets: {counts}")
    return {"Connections/s": counts["completed"] / counts["seconds"],
            "CPU ns per connection": 1e9 * cpu_seconds / counts["completed"],
            "Refused or timed out": counts["refused"] + counts["timed_out"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ovs-directory", type=Path, required=True, help="Debian's unpacked packages")
    parser.add_argument("--reference-directory", type=Path, help="also measure the programs of another build")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--threads", type=int, default=1, help="packet threads, each of which needs 3 CPUs")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=6, help="the measured time of each run")
    options = parser.parse_args()
    if options.threads > 1 and "OVS" in options.systems:
        parser.error("OVS completes almost no connection with several queues; select other --systems")
    names = options.systems + ["reference"] * bool(options.reference_directory)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    table: dict[str, dict[str, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for name in names * options.rounds:
        for figure, value in measure_system(name, options).items():
            table[figure][name].append(value)
    print("| median (minimum-maximum) |", " | ".join(names), "|")
    print("| --- " * (len(names) + 1) + "|")
    for figure, row in table.items():
        print(f"| {figure} |", " | ".join(f"{statistics.median(values):,.0f} ({min(values):,.0f}-{max(values):,.0f})"
                                          for values in row.values()), "|")


if __name__ == "__main__":
    main()
