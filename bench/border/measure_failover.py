"""Measures how long a failing border loses packets, on a development cluster that BIRD routes.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.border.measure_failover
BLOCKNAT_BIN_DIR selects another build.
"""

import argparse
import contextlib
import dataclasses
import importlib
import itertools
import math
import pathlib
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from typing import Any

TEST_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "tests"
sys.path[:0] = [str(TEST_DIRECTORY / "support"), str(TEST_DIRECTORY / "cluster/support")]
routing, datagram_streams, dev_cluster = map(importlib.import_module,
                                             ["border_routing", "datagram_streams", "dev_cluster"])

SEND_INTERVAL = 0.004
SIDES = ["underlay", "uplink"]
DIRECTIONS = ["sent", "received"]


@dataclasses.dataclass
class Fault:
    name: str
    duration: float
    # Pairs of a side and a direction. Without any, the daemon is killed.
    damaged_links: list[tuple[str, str]]
    percent: float = 100


MACHINE_DEATH = Fault("machine dead", 1, list(itertools.product(SIDES, DIRECTIONS)))
FAULTS = [
    Fault("daemon killed", 4, []),
    MACHINE_DEATH,
    *(Fault(f"{side} cut", 1, list(itertools.product([side], DIRECTIONS))) for side in SIDES),
    *(Fault(f"{percent}% of {side} {direction}", duration, [(side, direction)], percent)
      for (percent, duration), side, direction in itertools.product([(20, 3), (2, 7)], SIDES, DIRECTIONS)),
]


@contextlib.contextmanager
def start_routed_cluster(*arguments: str) -> Iterator[Any]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = dev_cluster.DevCluster(directory).start("--borders", 3, "--external-routing", *arguments)
        try:
            with routing.run_bird(cluster):
                yield cluster
        finally:
            cluster.stop()


def inject_fault(cluster: Any, border_index: int, fault: Fault, start_time: int, repairs: contextlib.ExitStack) -> None:
    """Damages the links of `fault` from the wall-clock second `start_time` on, until `repairs` is closed."""
    for side, direction in fault.damaged_links:
        repairs.enter_context(
            routing.drop_border_frames(cluster, border_index, side, direction, fault.percent, start_time))


def measure_fault(cluster: Any, border_index: int, fault: Fault) -> float:
    """Returns the milliseconds from the start of the fault to the last lost packet."""
    with datagram_streams.DatagramStreams(cluster, SEND_INTERVAL, flows_per_vm=6) as streams:
        start_time = math.ceil(time.time()) + 2
        with contextlib.ExitStack() as repairs:
            inject_fault(cluster, border_index, fault, start_time, repairs)
            time.sleep(start_time - time.time())
            if not fault.damaged_links:
                cluster.run_cli("dev", "kill", f"border-{border_index}")
                repairs.callback(cluster.run_cli, "dev", "start", f"border-{border_index}")
            time.sleep(fault.duration)
        loss_times = streams.take_loss_times()
    clock_offset = time.time() - time.monotonic()
    return float(loss_times[-1] + clock_offset + SEND_INTERVAL - start_time) * 1000 if loss_times else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("pattern", nargs="?", default="", help="runs only the faults whose names contain this")
    options = parser.parse_args()
    for fault in FAULTS:
        if options.pattern not in fault.name:
            continue
        durations = []
        with start_routed_cluster() as cluster:
            for repeat_index in range(options.repeats):
                routing.wait_for_next_hops(cluster, routing.ALL_BORDERS)
                durations.append(measure_fault(cluster, repeat_index % 3, fault))
        print(f"{fault.name:26} median {statistics.median(durations):5.0f} ms  all:",
              *(f"{value:.0f}" for value in durations), flush=True)


if __name__ == "__main__":
    main()
