"""Runs the load generator of bench/agent/socket_load in a cluster's namespaces."""

import json
import subprocess

from repository import BINARY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS

PROGRAM = BINARY_DIRECTORY / "socket_load"
DNS_PORT = 53


def start_load_server(cluster):
    """Answers on TCP and UDP port 53 until the cluster stops."""
    server = cluster.spawn_in("internet", PROGRAM, "--server", f"{SERVER_ADDRESS}:{DNS_PORT}", stdout=subprocess.PIPE)
    assert server.stdout.readline() == b"ready\n"


class Load:
    """Short TCP connections or DNS queries from one VM: `count` of them, or until finish() if that is 0."""

    def __init__(self, cluster, vm_name, protocol, rate, count=0):
        self.process = cluster.spawn_in(
            vm_name, PROGRAM, f"{SERVER_ADDRESS}:{DNS_PORT}", "--rate", rate, "--count", count, "--max-open", 64,
            *(["--udp"] if protocol == "udp" else []), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def finish(self):
        """Returns the number of exchanges by outcome: completed, refused, timeout, failed or wrong_reply."""
        return json.loads(self.process.communicate(timeout=120)[0])["outcomes"]
