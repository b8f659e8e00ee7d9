#!/usr/bin/python3
"""Runs a scenario once, and prints where each kind of process spent the measured time.

The shares are those of each process's busiest thread. Unknown options go to `blocknat sim run`.
"""

import argparse
import collections
import os
import pathlib
import statistics
import sys
import time
from typing import NamedTuple

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from bench import simulator  # noqa: E402

PROC = pathlib.Path("/proc")
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")


class ThreadTimes(NamedTuple):
    user: float = 0
    kernel: float = 0
    run_queue: float = 0


# (program, process ID, thread ID): seconds.
Snapshot = dict[tuple[str, str, str], ThreadTimes]


def read_thread_times(process_id: str) -> Snapshot:
    """Returns the times of a process and of its descendants."""
    snapshot: Snapshot = {}
    program = (PROC / process_id / "exe").readlink().name
    for thread in (PROC / process_id / "task").iterdir():
        try:
            fields = (thread / "stat").read_text().rpartition(")")[2].split()
            snapshot[program, process_id, thread.name] = ThreadTimes(
                int(fields[11]) * TICK_SECONDS, int(fields[12]) * TICK_SECONDS,
                int((thread / "schedstat").read_text().split()[1]) / 1e9)
            for child_id in (thread / "children").read_text().split():
                snapshot |= read_thread_times(child_id)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
    return snapshot


def read_machine_ticks() -> dict[str, int]:
    names = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    return dict(zip(names, map(int, (PROC / "stat").read_text().split()[1:])))


def print_programs(first: Snapshot, last: Snapshot, duration: float) -> None:
    threads: dict[str, dict[str, list[ThreadTimes]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for key, times in last.items():
        shares = ((end - start) / duration for start, end in zip(first.get(key, ThreadTimes()), times))
        threads[key[0]][key[1]].append(ThreadTimes(*shares))
    print("| Program | Processes | Cores | Busy: median / p90 / max | Mean: user / kernel / run queue / asleep |")
    for program, processes in sorted(threads.items()):
        core_count = sum(times.user + times.kernel for process in processes.values() for times in process)
        busiest = [max(process, key=lambda times: times.user + times.kernel) for process in processes.values()]
        busy_shares = sorted(times.user + times.kernel for times in busiest)
        percentiles = [busy_shares[min(int(fraction * len(busiest)), len(busiest) - 1)] for fraction in (0.5, 0.9, 1)]
        means = [statistics.mean(column) for column in zip(*busiest)]
        print(f"| {program} | {len(processes)} | {core_count:.1f} |",
              " / ".join(f"{share:.0%}" for share in percentiles), "|",
              " / ".join(f"{share:.0%}" for share in [*means, max(0, 1 - sum(means))]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario", type=pathlib.Path, default=simulator.SCENARIO_DIRECTORY / "region/peak.yaml")
    parser.add_argument("--build", type=pathlib.Path, default=simulator.BINARY_DIRECTORY, help="the programs")
    parser.add_argument("--warmup", type=int, default=75, help="seconds")
    parser.add_argument("--duration", type=int, default=30, help="seconds")
    options, extra_arguments = parser.parse_known_args()
    scenario = simulator.read_scenario(options.scenario) | {"warmup": f"{options.warmup}s",
                                                            "duration": f"{options.duration}s"}
    launch_time = time.monotonic()
    with simulator.start_simulator(scenario, extra_arguments, options.build) as run:
        samples = []
        # The simulator prints a line after each second, with times that are negative during the warm-up.
        for second in 1 - options.warmup, 0, options.duration - 1:
            run.wait_for_log_text(f"{second:6.1f}s")
            samples.append((time.monotonic(), read_thread_times(str(run.process.pid)), read_machine_ticks()))
        report = run.wait_for_report()
    (traffic_time, _, _), (start_time, first, first_ticks), (end_time, last, last_ticks) = samples
    print_programs(first, last, end_time - start_time)
    ticks = {name: last_ticks[name] - first_ticks[name] for name in last_ticks}
    print("machine:", *(f"{name}={count / sum(ticks.values()):.0%}" for name, count in ticks.items()))
    print(f"start_seconds={traffic_time - 1 - launch_time:.1f}", *(f"{key}={report[key]:.0f}" for key in [
        "connections_per_second", "connections_per_cpu_second", "peak_live_connections", "lease_count"]))
    violations = {kind: count for kind, count in report["violations"].items() if count}
    print(f"violations={violations}", report["total"], "start_delay_us", report["start_delay_us"])
    print("refusals:", report["refusal_reasons"], "in the warm-up:", report["warmup"]["refused"])
    print("p99 by window, ms:", *(f"{window['setup_us']['p99'] / 1000:.1f}" for window in report["survivor_windows"]))
    print(*report["violation_examples"][:1])


if __name__ == "__main__":
    main()
