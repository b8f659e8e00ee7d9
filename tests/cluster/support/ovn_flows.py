"""Flows of the guests of an OvnRegion."""

import os
import socket

from attachments import UdpFlow
from dev_cluster import wait_until
from ovn_region import PUBLIC_ADDRESSES

ETH_P_IP = 0x0800


def create_flow(guest):
    flow = UdpFlow(guest.region.cluster, guest.create_socket())
    guest.region.callback(flow.server.close)
    return flow


def open_flow(guest, gateway="shop", source_address=None):
    """Returns a UDP flow that the server sees from `source_address`, or else from `gateway`."""
    expected_address = source_address or PUBLIC_ADDRESSES[gateway]

    def try_flow():
        flow = create_flow(guest)
        if flow.passes_both() and flow.public_endpoint[0] == expected_address:
            return flow
        flow.client.close()
        flow.server.close()
        return None

    return wait_until(try_flow, 60, f"a flow of {guest.address} from {expected_address}")


def wait_for_ping(guest, address):
    wait_until(lambda: guest.run_program("ping", "-c1", "-W0.3", address).returncode == 0, 60,
               f"a reply from {address} to {guest.address}")


def captures_reply(guest, flow):
    """Returns whether any frame that reaches `guest` has the server's next reply on `flow`."""
    with guest.create_socket(socket.SOCK_RAW, socket.AF_PACKET, socket.htons(ETH_P_IP)) as capture:
        token = os.urandom(16)
        flow.server.sendto(token, flow.public_endpoint)
        capture.settimeout(0.5)
        try:
            while token not in capture.recv(2000):
                pass
        except TimeoutError:
            return False
        return True
