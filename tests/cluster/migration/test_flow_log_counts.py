"""The flow log counts each packet once, on every packet path and through reloads, outages and migrations."""

import socket

import pytest

from attachments import UdpFlow
from dev_cluster import wait_until
from flow_counts import COUNT_KEYS, CountedFlow, read_events, sum_counts
from migrating_guests import PACKET_PATHS, EchoFlow
from tcp_pairs import assert_bulk_transfer_is_intact


@pytest.mark.parametrize("packet_path", PACKET_PATHS)
def test_counts_are_exact(create_region, packet_path):
    region = create_region(packet_path, host_count=2, controller_count=1, flow_log=True)
    cluster, guest = region.cluster, region.add_guest(has_guest_id=True)

    def list_logs():
        return list(cluster.directory.glob("dev-cluster/disks/host-?/flows.jsonl"))

    def matches_vm_counters():
        status = cluster.get_json("get", "vms", guest.name)["status"]
        return sum_counts(read_events(*list_logs())) == {key: status[key] for key in COUNT_KEYS}

    guest.open_udp_flow()
    flow = CountedFlow(UdpFlow(cluster, guest.create_socket(socket.SOCK_DGRAM)))
    flow.exchange_datagrams(100)
    EchoFlow(guest)
    [pair] = guest.open_tcp_pairs()
    assert_bulk_transfer_is_intact(pair)
    for connection in pair:
        connection.close()
    cluster.run_cli("host", "reload", "host-0")
    flow.exchange_datagrams(100)
    wait_until(matches_vm_counters, 60)
    assert all(sum_counts(read_events(*list_logs()), protocol=protocol) for protocol in ("tcp", "icmp"))

    flow.exchange_datagrams(100)
    guest.announce_host("host-1")
    guest.switch_host("host-1")
    guest.open_udp_flow()
    guest.wait_for_switch()
    flow.exchange_datagrams(100)  # The source relays these.
    guest.migrate("host-1", "--wait")
    flow.exchange_datagrams(100)
    cluster.run_cli("delete", "vm", guest.name)

    flow.assert_logged(guest.name, list_logs)
    assert all(sum_counts(read_events(path), destination=flow.destination) for path in list_logs())
