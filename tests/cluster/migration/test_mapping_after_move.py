"""An endpoint-independent mapping on a transferred block."""

import contextlib
import socket

from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from migrating_guests import MigrationRegion
from tcp_pairs import SERVER_ADDRESS

NEW_ADDRESS = "203.0.113.9"


def find_public_endpoint(cluster, client):
    """Returns the endpoint from which a new peer hears `client`."""
    with cluster.create_socket("internet", socket.SOCK_DGRAM) as peer:
        peer.bind((SERVER_ADDRESS, 0))
        peer.settimeout(0.5)

        def send_datagram():
            with contextlib.suppress(OSError):
                client.sendto(b"request", peer.getsockname())
                return peer.recvfrom(100)[1]

        return wait_until(send_datagram, description="a datagram at a new peer")


@mark_known_bug("N651", "a reload restarts the probation of a closed transferred block, which ends its mappings")
def test_mapping_on_a_closed_transferred_block_survives_a_reload(create_cluster):
    cluster = create_cluster()
    with MigrationRegion(cluster, "kernel", host_count=2, controller_count=1, mapping="endpoint_independent") as region:
        guest = region.add_guest()
        client = guest.create_socket(socket.SOCK_DGRAM)
        endpoint = find_public_endpoint(cluster, client)
        guest.announce_host("host-1")
        guest.switch_host("host-1")
        guest.migrate("host-1", "--wait")

        def find_new_socket_address():
            with guest.create_socket(socket.SOCK_DGRAM) as other_client:
                return find_public_endpoint(cluster, other_client)[0]

        cluster.run_cli("patch", "gateway", "shop", "-p", f"addresses: [{endpoint[0]}, {NEW_ADDRESS}]", "--wait")
        cluster.run_cli("address", "drain", endpoint[0])
        wait_until(lambda: find_new_socket_address() == NEW_ADDRESS, description="the closing of the first block")
        assert find_public_endpoint(cluster, client) == endpoint

        cluster.run_cli("host", "reload", "host-1")

        new_endpoint = find_public_endpoint(cluster, client)
        assert_fixed(new_endpoint == endpoint, f"the socket's endpoint={endpoint} became {new_endpoint}")
