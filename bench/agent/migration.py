"""Measures live migrations on a development cluster: the gap in a guest's replies, and the time to empty a host.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.agent.migration
"""

import argparse
import contextlib
import importlib
import itertools
import multiprocessing
import pathlib
import select
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from typing import Any

from bench.agent.measure import DROP_FLOWS, SERVER_ADDRESS

TEST_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "tests"
sys.path[:0] = [str(TEST_DIRECTORY / "support"), str(TEST_DIRECTORY / "cluster/support")]
dev_cluster, migrating_guests = map(importlib.import_module, ["dev_cluster", "migrating_guests"])

PROBE_INTERVAL_SECONDS = 0.001
# The guest runs on the destination for this long before an announced move is declared.
DECLARATION_DELAY_SECONDS = 0.3
EARLY_COPY_SECONDS = 1.5
DESTINATION_PORTS = range(1000, 1500)


def run_probe(client: socket.socket, server: socket.socket, pipe: Connection) -> None:
    """Echoes a datagram every millisecond. Answers each message in `pipe` with the longest gap since the last."""
    reply_time, request_time, max_gap = time.monotonic(), 0.0, 0.0
    while True:
        if time.monotonic() >= request_time:
            request_time = time.monotonic() + PROBE_INTERVAL_SECONDS
            client.sendto(b"", server.getsockname())
        readable = select.select([client, server, pipe], [], [], max(0, request_time - time.monotonic()))[0]
        max_gap = max(max_gap, time.monotonic() - reply_time)
        if server in readable:
            server.sendto(*server.recvfrom(100))
        if client in readable:
            client.recv(100)
            reply_time = time.monotonic()
        if pipe in readable:
            pipe.recv()
            pipe.send(max_gap)
            max_gap = 0


class Probe:
    def __init__(self, flow: Any, stack: contextlib.ExitStack) -> None:
        self.pipe, child_pipe = multiprocessing.Pipe()
        process = multiprocessing.Process(target=run_probe, args=(flow.client, flow.server, child_pipe), daemon=True)
        process.start()
        stack.callback(process.kill)

    def take_max_gap_ms(self) -> float:
        self.pipe.send(None)
        return 1e3 * float(self.pipe.recv())


@contextlib.contextmanager
def open_region(packet_path: str) -> Iterator[Any]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = dev_cluster.DevCluster(directory)
        try:
            with migrating_guests.MigrationRegion(cluster, packet_path, host_count=2, udp_timeout="1h") as region:
                cluster.run_in("internet", "sh", "-c", DROP_FLOWS)
                yield region
        finally:
            cluster.stop()


def count_flows(region: Any, host: str) -> int:
    return int(region.cluster.get_metric(host, "blocknat_agent_live_flows"))


def check_flow_count(region: Any, host: str, expected_count: int) -> None:
    if (flow_count := count_flows(region, host)) < expected_count:
        region.cluster.print_logs()
        raise RuntimeError(f"{host} has flow_count={flow_count}, expected {expected_count}")


def open_flows(guest: Any, flow_count: int) -> None:
    def send_datagrams(socket_count: int) -> None:
        for _ in range(socket_count):
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                for port in DESTINATION_PORTS:
                    client.sendto(b"", (SERVER_ADDRESS, port))
            time.sleep(0.002)

    target_count = count_flows(guest.region, guest.host) + flow_count
    while (missing_count := target_count - count_flows(guest.region, guest.host)) > 0:
        guest.namespace.call(lambda: send_datagrams(-(-missing_count // len(DESTINATION_PORTS))))
        time.sleep(0.2)


def format_samples(samples: list[float]) -> str:
    return f"{statistics.median(samples):.0f}({min(samples):.0f}-{max(samples):.0f})"


def get_other_host(guest: Any) -> str:
    return "host-1" if guest.host == "host-0" else "host-0"


def measure_gaps(packet_path: str, flow_counts: list[int], repeat_count: int) -> None:
    with open_region(packet_path) as region:
        guest = region.add_guest()
        neighbors = [region.add_guest(host, hosts=[host]) for host in region.hosts]
        probe, *neighbor_probes = (Probe(each.open_udp_flow(), region.stack) for each in [guest, *neighbors])
        for flow_count, is_announced in itertools.product(flow_counts, [True, False]):
            open_flows(guest, flow_count - count_flows(region, guest.host))
            samples: dict[str, list[float]] = {"gap_ms": [], "neighbor_gap_ms": [], "idle_gap_ms": []}
            for _ in range(repeat_count):
                destination = get_other_host(guest)
                for member in probe, *neighbor_probes:
                    member.take_max_gap_ms()
                time.sleep(1)
                samples["idle_gap_ms"].append(max(member.take_max_gap_ms() for member in (probe, *neighbor_probes)))
                if is_announced:
                    guest.announce_host(destination)
                    time.sleep(EARLY_COPY_SECONDS)
                guest.switch_host(destination)
                time.sleep(DECLARATION_DELAY_SECONDS if is_announced else 0)
                guest.migrate(destination, "--wait")
                time.sleep(0.3)
                samples["gap_ms"].append(probe.take_max_gap_ms())
                samples["neighbor_gap_ms"].append(max(member.take_max_gap_ms() for member in neighbor_probes))
                check_flow_count(region, destination, flow_count)
            print(packet_path, f"flows={flow_count} announced={is_announced:d}",
                  *(f"{name}={format_samples(values)}" for name, values in samples.items()), flush=True)


def measure_evacuation(packet_path: str, repeat_count: int) -> None:
    vm_count, flow_count = 20, 10_000
    with open_region(packet_path) as region:
        guests = [region.add_guest(has_guest_id=True) for _ in range(vm_count)]
        for guest in guests:
            open_flows(guest, flow_count)
        samples = []
        for _ in range(repeat_count):
            source, destination = guests[0].host, get_other_host(guests[0])
            for guest in guests:
                guest.switch_host(destination)
            start_time = time.monotonic()
            region.cluster.run_cli("host", "migrate", source, "--to", destination, "--wait")
            samples.append(1e3 * (time.monotonic() - start_time))
            check_flow_count(region, destination, vm_count * flow_count)
            time.sleep(1)
        print(packet_path, f"vms={vm_count} flows_per_vm={flow_count} wait_ms={format_samples(samples)}",
              flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--paths", nargs="+", choices=migrating_guests.PACKET_PATHS, default=["kernel", "user-space"])
    parser.add_argument("--flows", nargs="+", type=int, default=[10_000, 1_000_000], help="in ascending order")
    parser.add_argument("--only", choices=["gaps", "evacuation"])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for packet_path in arguments.paths:
        if arguments.only != "evacuation":
            measure_gaps(packet_path, arguments.flows, arguments.repeats)
        if arguments.only != "gaps":
            measure_evacuation(packet_path, arguments.repeats)


if __name__ == "__main__":
    main()
