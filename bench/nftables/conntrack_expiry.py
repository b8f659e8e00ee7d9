"""Measures what conntrack pays to remove an expired entry."""

import functools
import os
import pathlib
import statistics
import time

from bench.nftables.generator import CPUS, open_generator
from bench.nftables.testbed import Settings

ENTRY_COUNT = 50_000
ROUND_COUNT = 3


def measure_sweep(table: pathlib.Path) -> float:
    initial_seconds = time.thread_time()
    table.read_bytes()
    return time.thread_time() - initial_seconds


@functools.cache
def measure_expiry_seconds() -> float:
    """Returns the CPU time per entry. No other testbed may have conntrack entries at the first call.

    The kernel's garbage collector runs up to a minute late, in a worker that all namespaces share. Reading the table
    removes expired entries with the same function, nf_ct_kill, at once. The scan of the buckets is not counted.
    """
    costs = []
    allowed_cpus = os.sched_getaffinity(0)
    with open_generator("snat", Settings()) as generator:
        testbed = generator.testbed
        table = pathlib.Path(testbed.namespace_paths["host-0"]).parents[1] / "net/nf_conntrack"
        testbed.run_shell("host-0", "echo 1 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout")
        os.sched_setaffinity(0, CPUS[:1])
        for _ in range(ROUND_COUNT):
            generator.run_load("hypervisor", flow_count=ENTRY_COUNT)
            time.sleep(1.1)
            entry_count = int(testbed.run_shell("host-0", "cat /proc/sys/net/netfilter/nf_conntrack_count"))
            seconds = measure_sweep(table) - measure_sweep(table)
            if entry_count > ENTRY_COUNT / 2:  # Otherwise the garbage collector ran first.
                costs.append(seconds / entry_count)
        os.sched_setaffinity(0, allowed_cpus)
    return statistics.median(costs)
