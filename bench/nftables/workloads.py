"""The workloads. All systems run at once, each on its own testbed, and take turns in short slices."""

import collections
import json
import mmap
import os
import statistics
import time
from collections.abc import Callable, Iterator

from bench.nftables.conntrack_expiry import measure_expiry_seconds
from bench.nftables.generator import CPUS, Generator, LoadResult
from bench.nftables.testbed import PORTS_PER_ADDRESS, Settings

SLICE_SECONDS = 0.02
CONNECTIONS_PER_SLICE = 2000
# More than a workload has connections.
DISTINCT_DESTINATIONS = 1 << 24

# With these timeouts, blocknat has freed every tuple this long after a load, and that work is counted.
SHORT_TIMEOUTS = "udp_timeout: 1s, reuse_delay: 3s"
EXPIRY_WAIT_SECONDS = 5
LARGE_CAPACITY = 1 << 21

# A figure's name with its unit, the system, and the value of one round.
Samples = Iterator[tuple[str, str, float]]


def touch_free_memory() -> None:
    """In a virtual machine, the first use of a page is a fault in the host, which no system should pay."""
    mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE | mmap.MAP_POPULATE).close()


def compute_cost(results: list[LoadResult]) -> float:
    """Returns the CPU seconds per completed exchange."""
    return (sum(result.cpu_seconds + result.daemon_seconds for result in results)
            / sum(result.completed for result in results))


def compute_rate(results: list[LoadResult]) -> float:
    return sum(result.completed for result in results) / sum(result.seconds for result in results)


class Round:
    """One system's slices on one path, each paired with the same load on the direct path."""

    def __init__(self, generator: Generator, path: str) -> None:
        self.generator = generator
        self.path = path
        self.direct_results: list[LoadResult] = []
        self.results: list[LoadResult] = []

    def run_slice(self, **options: float) -> None:
        self.direct_results.append(self.generator.run_load("direct", **options))
        self.results.append(self.generator.run_load(self.path, **options))

    def count_completed(self) -> int:
        return sum(result.completed for result in self.results)

    def compute_net_cost(self) -> float:
        """Returns the CPU seconds per exchange, with the daemon's and without the generator's."""
        return compute_cost(self.results) - compute_cost(self.direct_results)


class Benchmark:
    def __init__(self, generators: list[Generator], round_count: int, slice_count: int) -> None:
        self.generators = generators
        self.round_count = round_count
        self.slice_count = slice_count
        # The lowest flow number that no load has used.
        self.next_flow = 0
        self.has_background_flows = False

    def open_flows(self, flow_count: int, **options: float) -> None:
        first_flow = self.take_flow_numbers(flow_count)
        # blocknat goes last, so that its check of each live flow once a minute is not charged to a few new ones.
        for generator in sorted(self.generators, key=lambda entry: bool(entry.testbed.daemon_ids)):
            generator.open_flows(first_flow=first_flow, flow_count=flow_count, **options)

    def take_flow_numbers(self, count: int) -> int:
        self.next_flow += count
        return self.next_flow - count

    def run_round(self, path: str, new_flows_per_slice: int = 0, /, **options: float) -> list[Round]:
        rounds = [Round(generator, path) for generator in self.generators]
        for _ in range(self.slice_count):
            if new_flows_per_slice:
                options.update(first_flow=self.take_flow_numbers(new_flows_per_slice), flow_count=new_flows_per_slice)
            for system_round in rounds:
                system_round.run_slice(**options)
        return rounds

    def measure_packets(self, name: str, flow_count: int) -> Samples:
        self.open_flows(flow_count, record=True)
        for _ in range(self.round_count):
            rounds = (self.run_round(path, flow_count=flow_count, seconds=SLICE_SECONDS)
                      for path in ("hypervisor", "border"))
            for hypervisor, border in zip(*rounds):
                costs = {"hypervisor": hypervisor.compute_net_cost(), "border": border.compute_net_cost()}
                costs |= {"together": sum(costs.values()), "generator": compute_cost(hypervisor.direct_results)}
                for role, cost in costs.items():
                    yield f"{name}: {role} ns", border.generator.system, 1e9 * cost / 2
                yield f"{name}: failures", border.generator.system, sum(
                    result.started - result.completed for result in hypervisor.results + border.results)

    def measure_openings(self, name: str, flows_per_slice: int = CONNECTIONS_PER_SLICE, counts_expiry: bool = True, /,
                         **options: float) -> Samples:
        touch_free_memory()
        initial_seconds = {generator: generator.read_daemon_seconds("hypervisor") for generator in self.generators}
        rounds = []
        for _ in range(self.round_count):
            if not self.has_background_flows:
                # With its short timeouts, blocknat also holds the tuples of about one round.
                for generator in self.generators:
                    generator.testbed.flush_conntrack_table()
            rounds.append(self.run_round("hypervisor", flows_per_slice, **options))
        time.sleep(EXPIRY_WAIT_SECONDS if counts_expiry else 0)
        for generator, system_rounds in zip(self.generators, zip(*rounds)):
            # The agent adopts and expires flows between its slices and after them.
            late_seconds = (generator.read_daemon_seconds("hypervisor") - initial_seconds[generator]
                            - sum(result.daemon_seconds for entry in system_rounds for result in entry.results))
            late_cost = late_seconds / sum(entry.count_completed() for entry in system_rounds)
            if counts_expiry and not generator.testbed.daemon_ids:
                late_cost = measure_expiry_seconds()
            for entry in system_rounds:
                yield f"{name}: hypervisor ns", generator.system, 1e9 * (entry.compute_net_cost() + late_cost)
                failure_count = flows_per_slice * self.slice_count - entry.count_completed()
                yield f"{name}: failures", generator.system, failure_count

    def measure_connections(self, suffix: str = "") -> Samples:
        self.open_flows(20_000)
        yield from self.measure_openings("UDP connection" + suffix)
        yield from self.measure_openings("TCP connection" + suffix, tcp=True)

    def measure_new_destinations(self) -> Samples:
        for name, is_tcp in (("UDP", False), ("TCP", True)):
            yield from self.measure_openings(f"{name} connection, new destination", tcp=is_tcp,
                                             destination_count=DISTINCT_DESTINATIONS)

    def measure_connections_at_million(self) -> Samples:
        self.has_background_flows = True
        self.open_flows(1_000_000, tcp=True, stay_open=True)
        yield from self.measure_openings("UDP connection, 1M flows")
        yield from self.measure_openings("TCP connection, 1M flows", tcp=True)

    def measure_full_ports(self) -> Samples:
        """Fills the ports toward each of 8 destinations from 88% to 92%: one alone is over too soon to time."""
        one_percent = 8 * PORTS_PER_ADDRESS // 100
        self.has_background_flows = True
        self.open_flows(88 * one_percent, destination_count=8)
        # The peer loses packets, and each such slice waits 0.7 s, during which the agent's idle time is counted.
        self.slice_count = 1
        flows_per_slice = 4 * one_percent // (self.round_count * self.slice_count)
        yield from self.measure_openings("UDP connection, ports 90% full", flows_per_slice, False, destination_count=8)

    def measure_latency(self) -> Samples:
        """One exchange at a time, each on a new flow. The daemons sleep on other CPUs."""
        for generator in self.generators:
            generator.schedule_daemons(CPUS[1:] or CPUS, os.SCHED_OTHER)
        self.open_flows(20_000)
        for name, destination_count in (("1,000 destinations", 1000), ("new destination", DISTINCT_DESTINATIONS)):
            for _ in range(self.round_count):
                for entry in self.run_round("hypervisor", 250, window=1, destination_count=destination_count):
                    percentiles = statistics.quantiles(
                        (latency for result in entry.results for latency in result.latencies_ns), n=100)
                    for rank in (50, 99):
                        yield f"set-up, {name}: p{rank} µs", entry.generator.system, percentiles[rank - 1] / 1000

    def measure_stream(self) -> Samples:
        for generator in self.generators:
            generator.process.communicate()  # Its sockets would see every packet.
            generator.schedule_daemons(CPUS, os.SCHED_OTHER)
            generator.testbed.run_shell("host-0", "ip neighbor flush dev guest0 nud permanent")
            generator.testbed.run_shell("internet",
                                        "iperf3 --server --daemon; until ss -Hltn | grep -q 5201; do :; done")
        for name, option in (("upload", ""), ("download", "--reverse")) * 2 * self.round_count:
            for generator in self.generators:
                report = json.loads(generator.testbed.run_shell(
                    "vm", f"iperf3 --client 198.51.100.1 --zerocopy --length 1M --json --time 1 {option} "
                          f"--affinity {CPUS[0]},{CPUS[-1]}"))
                rate = report["end"]["sum_received"]["bits_per_second"]
                yield f"TCP stream {name}: Gbit/s", generator.system, rate / 1e9

    def measure_scaling(self) -> Samples:
        """Each core sends its own packets through one node alone, all for one VM. The rates include the generator."""
        self.open_flows(100_000, record=True)
        for path, core_count in ("border", len(CPUS)), ("hypervisor", min(len(CPUS), 4)):
            for generator in self.generators * self.round_count:
                yield from self.measure_efficiency(generator, path, core_count)

    def measure_efficiency(self, generator: Generator, path: str, core_count: int) -> Samples:
        name = f"{path} on {core_count} cores"
        rounds: dict[int, list[Round]] = collections.defaultdict(list)
        for thread_count in (1, core_count) * (self.slice_count // 4):
            generator.schedule_daemons(CPUS[:thread_count], os.SCHED_BATCH)
            rounds[thread_count].append(Round(generator, path))
            rounds[thread_count][-1].run_slice(flow_count=100_000, seconds=SLICE_SECONDS, thread_count=thread_count)
        costs = {count: statistics.mean(map(Round.compute_net_cost, rounds[count])) for count in rounds}
        rates = {count: compute_rate([entry.results[0] for entry in rounds[count]]) for count in rounds}
        yield f"{name}: % efficiency", generator.system, 100 * costs[1] / costs[core_count]
        total_rate = rates[core_count]
        yield f"{name}, with generator: % efficiency", generator.system, 100 * total_rate / rates[1] / core_count
        yield f"{name}, with generator: 1,000 packets/s", generator.system, 2 * total_rate / 1000


WORKLOADS: dict[str, tuple[Settings, Callable[[Benchmark], Samples]]] = {
    "packets": (Settings(), lambda benchmark: benchmark.measure_packets("packet, 1,000 flows", 1000)),
    "packets-1m": (Settings(LARGE_CAPACITY),
                   lambda benchmark: benchmark.measure_packets("packet, 1M flows", 1_000_000)),
    "connections": (Settings(gateway_fields=SHORT_TIMEOUTS), Benchmark.measure_connections),
    "connections-1m": (Settings(LARGE_CAPACITY, SHORT_TIMEOUTS), Benchmark.measure_connections_at_million),
    "new-destinations": (Settings(gateway_fields=SHORT_TIMEOUTS), Benchmark.measure_new_destinations),
    # The VM gets the whole address, as the peer's does. By default blocknat keeps a seventh for other VMs.
    "full-ports": (Settings(LARGE_CAPACITY, f"min_ports_per_vm: {PORTS_PER_ADDRESS}"), Benchmark.measure_full_ports),
    "packets-tap": (Settings(has_tap_device=True), lambda benchmark: benchmark.measure_packets("packet, TAP", 1000)),
    "connections-tap": (Settings(gateway_fields=SHORT_TIMEOUTS, has_tap_device=True),
                        lambda benchmark: benchmark.measure_connections(", TAP")),
    "latency": (Settings(), Benchmark.measure_latency),
    "stream": (Settings(), Benchmark.measure_stream),
    "scaling": (Settings(), Benchmark.measure_scaling),
}
