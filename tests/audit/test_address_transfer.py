"""P1: an address passes to another tenant while a peer keeps streaming to thousands of its tuples.

The streamed blocks are granted last, so the floor of the next tenant's VM is the whole address.
"""

import concurrent.futures
import contextlib
import errno
import functools
import itertools
import json
import socket
import struct
import threading
import time

import pytest

from audit.faults import find_flood_target, overload_host
from audit.marks import extended
from audit.payload import SERVER_ADDRESS, SERVER_PORT
from audit.region import BORDERS, CONTROLLERS, HOSTS, IDLE_HOST, PUBLIC_PORTS
from audit.server import drain_socket, open_socket
from audit.underlay import Underlay
from cluster.support.dev_cluster import DevCluster, can_create_namespaces, wait_until

ADDRESS, SPARE_ADDRESS = "203.0.113.1", "203.0.113.2"
STREAM_COUNT = 10_000
STREAM_INTERVAL = 1.5  # Below a third of reuse_delay, so two lost packets end no hold.
DATAGRAM_RATE = 15_000
BATCH_SIZE = 100
TRANSFER_TIMEOUT = 90
OLD_BLOCK_SIZE = 64
OLD_GATEWAY = dict(name="old", addresses=[ADDRESS], reuse_delay="5s", udp_timeout="1s", icmp_timeout="1s")
NEW_GATEWAY = OLD_GATEWAY | dict(name="new", addresses=[SPARE_ADDRESS], udp_timeout="10s", block_size=256)
OLD_VM = dict(name="old-vm", gateway="old", host="host-0", address="10.0.0.5")
NEW_VM = dict(name="new-vm", gateway="new", host="host-1", address="10.0.0.5")
# With these, every host holds a lease, so a border that cannot reach one of them stays healthy.
IDLE_GATEWAY = OLD_GATEWAY | dict(name="idle", addresses=["203.0.113.4"])
IDLE_VMS = [dict(name=f"idle-{host}", gateway="idle", host=host, address="10.0.0.6")
            for host in [*HOSTS, IDLE_HOST]]


def limit_rate(items, rate):
    """Yields `items`, at most `rate` a second on average."""
    start = time.monotonic()
    for index, item in enumerate(items):
        if index % BATCH_SIZE == 0:
            time.sleep(max(0, start + index / rate - time.monotonic()))
        yield item


class Transfer:
    def __init__(self, cluster):
        self.cluster = cluster
        self.server = cluster.call_in("internet", lambda: open_socket(socket.SOCK_DGRAM, 0,
                                                                      (SERVER_ADDRESS, SERVER_PORT)))
        self.vm_sockets = {name: cluster.call_in(name, lambda: open_socket(socket.SOCK_RAW, socket.IPPROTO_UDP,
                                                                           ("0.0.0.0", 0)))
                           for name in ("old-vm", "new-vm")}
        self.public_ports = {name: set() for name in self.vm_sockets}  # As seen by the server on ADDRESS.

    def apply_manifest(self, **manifest):
        wait_until(lambda: self.cluster.run_cli("apply", "-f", "-", "--yes", input=json.dumps(manifest),
                                                check=False).returncode == 0, TRANSFER_TIMEOUT, f"apply {manifest}")

    def record_source(self, payload, source):
        if source[0] == ADDRESS:
            self.public_ports[payload.decode()].add(source[1])

    def open_flows(self, name, private_ports):
        """Sends a datagram from each of `private_ports`, and returns the public ports that the VM has used so far."""
        for port in limit_rate(private_ports, DATAGRAM_RATE):
            header = struct.pack("!HHHH", port, SERVER_PORT, 8 + len(name), 0)
            try:
                self.vm_sockets[name].sendto(header + name.encode(), (SERVER_ADDRESS, 0))
            except OSError as error:
                # After a restore, the development cluster recreates each VM's interface and route.
                if error.errno != errno.ENETUNREACH:
                    raise
            if port % BATCH_SIZE == 0:
                drain_socket(self.server, self.record_source)
        drain_socket(self.server, self.record_source)
        return self.public_ports[name]

    def count_received_datagrams(self, name):
        sources = []
        drain_socket(self.vm_sockets[name], lambda _, source: sources.append(source))
        return len(sources)

    def send_streams(self, ports, stop_event):
        for port in limit_rate(itertools.cycle(ports), len(ports) / STREAM_INTERVAL):
            if stop_event.is_set():
                return
            self.server.sendto(b"stream", (ADDRESS, port))

    def reload_repeatedly(self, host, stop_event):
        while not stop_event.wait(2):
            self.cluster.run_cli("host", "reload", host)


@contextlib.contextmanager
def run_in_background(function, argument):
    """Runs `function(argument, stop_event)` on a thread, and sets `stop_event` on exit."""
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(function, argument, stop_event)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def remove_address(transfer):
    transfer.apply_manifest(gateways=[OLD_GATEWAY | dict(addresses=["203.0.113.3"])])


def wait_until_free(transfer):
    wait_until(lambda: not transfer.cluster.get_json("get", "leases", "--address", ADDRESS)["leases"],
               TRANSFER_TIMEOUT, f"the end of every lease on {ADDRESS}")


def kill_holder(transfer):
    """The controllers then restart, while the revoked blocks are free and their address has no gateway."""
    transfer.cluster.run_cli("dev", "power-off", "host-0")
    wait_until_free(transfer)
    remove_address(transfer)
    transfer.cluster.run_cli("dev", "kill", *CONTROLLERS)
    transfer.cluster.run_cli("dev", "start", *CONTROLLERS)


def delete_gateway(transfer):
    transfer.apply_manifest(delete=[dict(kind="vm", name="old-vm"), dict(kind="gateway", name="old")])


def delete_host(transfer):
    transfer.apply_manifest(delete=[dict(kind="vm", name="old-vm"), dict(kind="vm", name="idle-host-0"),
                                    dict(kind="host", name="host-0")])
    remove_address(transfer)


def force_cold_start(transfer):
    transfer.cluster.run_cli("controller", "force-cold-start", "--yes")
    remove_address(transfer)


def flood_holder(transfer, scope):
    transfer.apply_manifest(delete=[dict(kind="vm", name="old-vm")])
    overload_host(transfer.cluster, "host-0", 10, [find_flood_target(transfer.cluster, "host-0", "old", scope=scope)])
    remove_address(transfer)


def disable_uplinks(transfer):
    """The borders answer probes, but forward nothing for twice the old gateway's reuse_delay."""
    transfer.apply_manifest(delete=[dict(kind="vm", name="old-vm")])
    for value, duration in [("0", 10), ("1", 0)]:
        for border in BORDERS:
            transfer.cluster.run_in(border, "tee", "/proc/sys/net/ipv4/ip_forward", input=value)
        time.sleep(duration)
    remove_address(transfer)


@pytest.fixture
def transfer(tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(settings=dict(host_timeout="3s"), vms=[OLD_VM, NEW_VM, *IDLE_VMS],
                                             gateways=[OLD_GATEWAY, NEW_GATEWAY, IDLE_GATEWAY])))
    cluster = DevCluster(tmp_path)
    try:
        cluster.start("--hosts", len(IDLE_VMS), "-f", manifest_path)
        yield Transfer(cluster)
    finally:
        cluster.stop()


def verify_transfer(transfer, free_address, new_reuse_delay="5s", port_step=2):
    """Streams to every `port_step`th port of old-vm, while `free_address` runs and new-vm takes the address."""
    wait_until(lambda: len(transfer.open_flows("old-vm", PUBLIC_PORTS[:3 * STREAM_COUNT])) >= 2 * STREAM_COUNT,
               TRANSFER_TIMEOUT, "the flows of old-vm")
    old_ports = sorted(transfer.public_ports["old-vm"])[:2 * STREAM_COUNT]
    streamed_ports, silent_ports = old_ports[::port_step], set(old_ports[1::2])
    with run_in_background(transfer.send_streams, streamed_ports):
        wait_until(lambda: transfer.count_received_datagrams("old-vm"), description="a stream at old-vm")
        free_address(transfer)
        transfer.apply_manifest(gateways=[NEW_GATEWAY | dict(addresses=[ADDRESS], reuse_delay=new_reuse_delay,
                                                             min_ports_per_vm=len(PUBLIC_PORTS))])
        wait_until(lambda: transfer.open_flows("new-vm", PUBLIC_PORTS[:10]), TRANSFER_TIMEOUT, f"new-vm on {ADDRESS}")
        wait_until(lambda: len(transfer.open_flows("new-vm", PUBLIC_PORTS) & silent_ports) > len(silent_ports) / 4,
                   TRANSFER_TIMEOUT, "flows of new-vm in the streamed blocks")
        time.sleep(STREAM_INTERVAL)
    assert transfer.count_received_datagrams("new-vm") == 0
    assert len(transfer.public_ports["new-vm"].intersection(streamed_ports)) == 0


# An agent that gets little CPU limits 10,000 streams as a flood, and no probation ends under that limit.
@pytest.mark.parametrize("free_address, new_reuse_delay, port_step", [
    (delete_host, "1s", 16), pytest.param(delete_host, "1s", 2, marks=extended),
    *(pytest.param(function, "5s", 2, marks=extended)
      for function in (remove_address, delete_gateway, kill_holder, force_cold_start))])
def test_streams_do_not_reach_the_next_tenant(transfer, free_address, new_reuse_delay, port_step):
    verify_transfer(transfer, free_address, new_reuse_delay, port_step)


@extended
@pytest.mark.parametrize("host, free_address", [("host-0", delete_gateway), ("host-1", delete_host)])
def test_streams_through_a_border_that_cannot_reach_a_holder(transfer, host, free_address):
    """`host` has no live flow during its holds or its probation, and a third of the streams enter through border-0."""
    with Underlay(transfer.cluster).partition_node("border-0", [host], "out"):
        verify_transfer(transfer, free_address, port_step=OLD_BLOCK_SIZE)
        assert transfer.cluster.get_metric("border-0", "blocknat_border_condition", condition="healthy") == 1


@pytest.mark.parametrize("scope", ["port", pytest.param("blocks", marks=extended)])
def test_streams_to_a_flooded_holder(transfer, scope):
    verify_transfer(transfer, functools.partial(flood_holder, scope=scope), port_step=OLD_BLOCK_SIZE)


@extended
def test_streams_to_an_address_that_a_restored_backup_lacks(transfer, tmp_path):
    def restore_backup(transfer):
        transfer.cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")

    remove_address(transfer)
    wait_until_free(transfer)
    transfer.cluster.run_cli("backup", "save", tmp_path / "region.backup")
    transfer.apply_manifest(gateways=[OLD_GATEWAY])
    verify_transfer(transfer, restore_backup)


@extended
def test_streams_while_every_uplink_is_down(transfer):
    verify_transfer(transfer, disable_uplinks)


@extended
def test_streams_during_handovers_of_the_next_holder(transfer):
    with run_in_background(transfer.reload_repeatedly, "host-1"):
        verify_transfer(transfer, delete_host)


@extended
def test_streams_while_every_border_lags_behind_the_grants(transfer):
    def transfer_without_borders(transfer):
        delete_host(transfer)
        wait_until_free(transfer)
        underlay = Underlay(transfer.cluster)
        with underlay.drop_packets("borders", [match for border in BORDERS
                                               for match in underlay.build_matches(border, CONTROLLERS, "both")]):
            transfer.apply_manifest(gateways=[NEW_GATEWAY | dict(addresses=[ADDRESS], min_ports_per_vm=32768)])
            time.sleep(15)  # Three times reuse_delay, in which no border has the new leases.
        for _ in range(3):
            transfer.open_flows("new-vm", PUBLIC_PORTS[:2 * STREAM_COUNT])

    verify_transfer(transfer, transfer_without_borders)
