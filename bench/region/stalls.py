#!/usr/bin/python3
"""Stalls one component of a cluster that runs below its capacity, and prints one Markdown table row per kind of stall.

No kind is an overload, so none may cause a refusal. Each run also has a killed and a lossy border. It needs root.
Unknown options, such as --packet-path=tap, go to `blocknat sim run`.
"""

import argparse
import contextlib
import multiprocessing
import os
import pathlib
import random
import signal
import sys
import time
from collections.abc import Iterator

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

KINDS = {
    "cpu": "a real-time process takes the last allowed CPU",
    "agent": "SIGSTOP to the agents",
    "border": "SIGSTOP to the border daemons",
    "router": "SIGSTOP to the routers and servers"}
PROCESS_PATTERNS = {"agent": b"/blocknat-agent", "border": b"/blocknat-border", "router": b"\0internet\0"}
STALL_RANGE_SECONDS = (0.05, 0.5)
RUN_RANGE_SECONDS = (0.02, 0.3)
SCENARIO = {
    "name": "stalls", "seed": 1, "warmup": "2s", "duration": "24s",
    "topology": {"controllers": 1, "borders": 3, "hosts": 3,
                 "tenants": [{"name": "shop", "count": 3, "vms": 60, "addresses": 4}]},
    "traffic": [{"name": "web", "tenants": "shop", "rate": 3000, "source_skew": 0.5, "destinations": {"count": 10000}}],
    "faults": [{"at": "6s", "action": "kill", "target": "border", "for": "3s"},
               {"at": "14s", "action": "drop_packets", "target": "border", "fraction": 0.2, "for": "5s"}]}


def iterate_stalls() -> Iterator[tuple[float, float]]:
    """Yields the duration of each stall and of the interval after it, in seconds."""
    generator = random.Random(1)
    parent_id = os.getppid()
    while os.getppid() == parent_id:
        yield generator.uniform(*STALL_RANGE_SECONDS), generator.uniform(*RUN_RANGE_SECONDS)


def stall_cpu() -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for stall_seconds, run_seconds in iterate_stalls():
        end_time = time.monotonic() + stall_seconds
        while time.monotonic() < end_time:
            pass
        time.sleep(run_seconds)


def list_descendants(process_id: int) -> Iterator[int]:
    for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in map(int, path.read_text().split()):
            yield child_id
            yield from list_descendants(child_id)


def stall_processes(process_ids: list[int]) -> None:
    # A descriptor keeps naming its process after the scenario has killed it.
    descriptors = [os.pidfd_open(process_id) for process_id in process_ids]

    def send_signal(signal_number: int) -> None:
        for descriptor in descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal_number)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    for stall_seconds, run_seconds in iterate_stalls():
        try:
            send_signal(signal.SIGSTOP)
            time.sleep(stall_seconds)
        finally:
            send_signal(signal.SIGCONT)
        time.sleep(run_seconds)


def make_injector(run: simulator.SimulatorRun, kind: str) -> multiprocessing.Process:
    if kind not in PROCESS_PATTERNS:
        return multiprocessing.Process(target=stall_cpu, daemon=True)
    process_ids = [process_id for process_id in list_descendants(run.process.pid)
                   if PROCESS_PATTERNS[kind] in pathlib.Path(f"/proc/{process_id}/cmdline").read_bytes()]
    if not process_ids:
        raise simulator.SimulatorError(f"no process matches kind={kind}")
    return multiprocessing.Process(target=stall_processes, args=(process_ids,), daemon=True)


def measure_kind(build: pathlib.Path, arguments: list[str], kind: str) -> str:
    with simulator.start_simulator(SCENARIO, arguments, build) as run:
        run.wait_for_log_text("connections/s")
        injector = make_injector(run, kind)
        injector.start()
        run.wait_for_log_text("waiting for the last replies")
        injector.terminate()
        report = run.wait_for_report()
    total = report["total"]
    return (f"| {kind} | {total['offered']:,} | {total['refused']:,} | {total['failed']:,} "
            f"| {total['setup_us']['p99'] / 1000:.0f} | {report['violations']['broken_flows']:,} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--kinds", choices=KINDS, nargs="+", default=list(KINDS),
                        help="; ".join(f"{kind}: {description}" for kind, description in KINDS.items()))
    parser.add_argument("--build", type=pathlib.Path, default=simulator.BINARY_DIRECTORY,
                        help="the directory with the programs")
    options, arguments = parser.parse_known_args()
    print("| Stall | Offered | Refused | Failed | Set-up p99 (ms) | Broken flows |\n" + "| --- " * 6 + "|")
    for kind in options.kinds:
        print(measure_kind(options.build, arguments, kind), flush=True)


if __name__ == "__main__":
    main()
