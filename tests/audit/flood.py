"""Usage: flood ADDRESS PORT. Sends unsolicited datagrams to one public endpoint until it is terminated."""

import contextlib
import itertools
import socket
import sys

SOCKET_COUNT = 16  # Distinct source ports spread the datagrams over the borders.


def send_flood(endpoint):
    for sender in itertools.cycle([socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(SOCKET_COUNT)]):
        with contextlib.suppress(OSError):
            sender.sendto(b"flood", socket.MSG_DONTWAIT, endpoint)


if __name__ == "__main__":
    send_flood((sys.argv[1], int(sys.argv[2])))
