"""Measures the OVN connector on two chassis with the user-space datapath, against OVN's own SNAT.

Run it as root from the repository, after scripts/build: /usr/bin/python3 -m bench.agent.ovn
"""

import argparse
import contextlib
import importlib
import json
import pathlib
import select
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any

from bench.agent.measure import SERVER_ADDRESS
from bench.agent.migration import Probe, dev_cluster, format_samples

ovn_flows, ovn_region = map(importlib.import_module, ["ovn_flows", "ovn_region"])

RUN_COUNT = 3
PORTS_PER_COMMAND = 500
TIMEOUT_SECONDS = 900


@contextlib.contextmanager
def open_region() -> Iterator[Any]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = dev_cluster.DevCluster(directory)
        try:
            with ovn_region.OvnRegion(cluster) as region:
                yield region.start(public_addresses={"shop": "203.0.113.1", "lab": "203.0.113.32/27"})
        finally:
            cluster.stop()


def measure_duration_ms(predicate: Callable[[], object], start_time: float) -> float:
    dev_cluster.wait_until(predicate, TIMEOUT_SECONDS)
    return 1e3 * (time.monotonic() - start_time)


def measure_first_reply_ms(router: Any, address: str) -> float:
    """From the creation of a port whose guest already sends a datagram every 2 ms."""
    region = router.region
    guest = ovn_region.Guest(router, address, "host-1")
    ovn_flows.wait_for_ping(guest, "10.0.0.1")
    region.run_nbctl(f"lsp-del {guest.name}")
    dev_cluster.wait_until(lambda: guest.name not in region.run_script("host-1", "ip link"), TIMEOUT_SECONDS)
    region.wait_for_chassis()
    guest.namespace.run_script("ip neighbor replace 10.0.0.1 dev eth0 nud permanent lladdr " + region.run_nbctl(
        f"get Logical_Router_Port lrp-{router.get_switch()} mac"))
    flow = ovn_flows.create_flow(guest)
    start_time = time.monotonic()
    region.run_nbctl(f"""lsp-add {guest.switch} {guest.name}
        lsp-set-addresses {guest.name} '{guest.mac_address} {address}'
        lsp-set-port-security {guest.name} '{guest.mac_address} {address}'""")
    while flow.client not in (readable := select.select([flow.client, flow.server], [], [], 0.002)[0]):
        assert time.monotonic() < start_time + TIMEOUT_SECONDS
        if readable:
            flow.server.sendto(*flow.server.recvfrom(100))
        else:
            flow.client.sendto(b"", flow.server.getsockname())
    return 1e3 * (time.monotonic() - start_time)


def compare_first_replies(region: Any) -> None:
    routers = {"OVN": ovn_region.Router(region), "blocknat": ovn_region.Router(region, "shop")}
    ovn_flows.open_flow(ovn_region.Guest(routers["OVN"], "10.0.0.2"), source_address=routers["OVN"].snat_address)
    samples = [[measure_first_reply_ms(router, f"10.0.0.{10 + run}") for router in routers.values()]
               for run in range(RUN_COUNT)]
    for name, column in zip(routers, zip(*samples)):
        print(f"first reply with {name}: {format_samples(list(column))} ms", flush=True)


def create_bound_ports(region: Any, port_count: int, ports_per_router: int) -> list[Any]:
    """Binds them to a chassis and a host that have no process."""
    region.cluster.run_cli("apply", "-f", "-", input=json.dumps({"hosts": [{"name": "idle", "underlay": "10.9.0.1"}]}))
    region.run_program(None, "ovn-sbctl", "chassis-add", "idle", "geneve", "10.9.0.1")
    chassis_id = region.run_program(None, "ovn-sbctl", "get", "Chassis", "idle", "_uuid").stdout.strip()
    routers = []
    with region.interrupt_processes("dead", "northd"):
        for first_index in range(0, port_count, ports_per_router):
            routers.append(router := ovn_region.Router(region, has_uplink=False))
            router.add_subnet(2, "10.2.0.1/16")
            commands = []
            for index in range(2, 2 + min(ports_per_router, port_count - first_index)):
                name = uuid.uuid4()
                addresses = f"'{region.allocate_mac_address()} 10.2.{index // 256}.{index % 256}'"
                commands.append(f"lsp-add {router.get_switch(2)} {name}\nlsp-set-addresses {name} {addresses}\n"
                                f"lsp-set-port-security {name} {addresses}")
            for start in range(0, len(commands), PORTS_PER_COMMAND):
                region.run_nbctl("\n".join(commands[start:start + PORTS_PER_COMMAND]))
    region.wait_for_chassis()
    region.run_program(None, "ovsdb-client", "transact", region.environment["OVN_SB_DB"], json.dumps([
        "OVN_Southbound", {"op": "update", "table": "Port_Binding", "where": [["type", "==", ""]],
                           "row": {"chassis": ["uuid", chassis_id]}}]))
    region.wait_for_chassis()
    return routers


def measure_reconciliation(port_count: int, ports_per_router: int) -> None:
    print(f"{port_count} ports, {ports_per_router} on each router", flush=True)
    with open_region() as region:
        routers = create_bound_ports(region, port_count, ports_per_router)
        print("before they have gateways:")
        compare_first_replies(region)
        with region.interrupt_processes("dead", "central"):
            start_time = time.monotonic()
            for router in routers:
                region.run_connector("set-gateway", router.id, "lab")
            print(f"each set-gateway: {1e3 * (time.monotonic() - start_time) / len(routers):.0f} ms")
        start_time = time.monotonic()
        duration_ms = measure_duration_ms(lambda: region.read_log("central").count("gateway=lab") >= port_count,
                                          start_time)
        assert sum(vm["gateway"] == "lab" for vm in region.list_vms().values()) == port_count
        region.wait_for_chassis()
        print(f"all rows and VMs from a start of the connector: {duration_ms:.0f} ms, "
              f"and OVN's flows: {1e3 * (time.monotonic() - start_time):.0f} ms")
        compare_first_replies(region)
        status = pathlib.Path(f"/proc/{region.processes['central'].pid}/status").read_text()
        print("connector's", *next(line for line in status.splitlines() if line.startswith("VmHWM")).split())
        start_time = time.monotonic()
        region.run_connector("list")
        print(f"blocknat-ovn list: {1e3 * (time.monotonic() - start_time):.0f} ms", flush=True)


def measure_migration_gap_ms(guest: Any, probe: Probe, is_announced: bool) -> float:
    region, source, destination = guest.region, guest.host, next(iter(set(ovn_region.HOSTS) - {guest.host}))
    guest.prepare_migration(destination) if is_announced else guest.plug_interface(destination)
    time.sleep(2)  # The hypervisor copies the memory.
    probe.take_max_gap_ms()
    guest.select_host(destination)
    if is_announced:
        guest.send_rarp()
        time.sleep(1)  # Neutron changes the binding afterwards.
    guest.bind_port(destination)
    time.sleep(0.5)
    guest.unplug_interface(source)
    time.sleep(2)
    region.wait_for_chassis()
    return probe.take_max_gap_ms()


def measure_throughput_mbit(guest: Any, *options: str) -> float:
    with guest.region.cluster.spawn_in("internet", "iperf3", "--server", "--one-off", "--logfile=/dev/null"):
        guest.region.cluster.wait_for_listener("internet", 5201)
        result = guest.run_program("iperf3", "--client", SERVER_ADDRESS, "--time=3", "--json", *options)
    return float(json.loads(result.stdout)["end"]["sum_received"]["bits_per_second"]) / 1e6


def compare_traffic() -> None:
    """The guests start on the chassis without the gateway port, as all but a few do in a cloud."""
    with open_region() as region:
        compare_first_replies(region)
        router = ovn_region.Router(region)
        guests = {"OVN": ovn_region.Guest(router, "10.0.0.5", "host-1"),
                  "blocknat": ovn_region.Guest(ovn_region.Router(region, "shop"), "10.0.0.5", "host-1")}
        flows = [ovn_flows.open_flow(guests["OVN"], source_address=router.snat_address),
                 ovn_flows.open_flow(guests["blocknat"])]

        def print_comparison(title: str, unit: str, measure: Callable[[Any], float]) -> None:
            samples = [list(map(measure, guests.values())) for _ in range(RUN_COUNT)]
            for name, column in zip(guests, zip(*samples)):
                print(f"{title} with {name}: {format_samples(list(column))} {unit}", flush=True)

        print_comparison("upload", "Mbit/s", measure_throughput_mbit)
        print_comparison("download", "Mbit/s", lambda guest: measure_throughput_mbit(guest, "--reverse"))
        probes = {guest: Probe(flow, region) for guest, flow in zip(guests.values(), flows)}
        for title, is_announced in ("announced", True), ("unannounced", False):
            print_comparison(f"gap of an {title} migration", "ms",
                             lambda guest: measure_migration_gap_ms(guest, probes[guest], is_announced))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=["traffic", "reconciliation"])
    parser.add_argument("--port-counts", type=int, nargs="+", default=[1000, 10000])
    parser.add_argument("--ports-per-router", type=int, default=75)
    arguments = parser.parse_args()
    if arguments.only != "reconciliation":
        compare_traffic()
    if arguments.only != "traffic":
        for port_count in arguments.port_counts:
            measure_reconciliation(port_count, arguments.ports_per_router)


if __name__ == "__main__":
    main()
