"""An agent counts each reply that its tunnel socket loses (AG17)."""

import contextlib
import socket
import time

from attachments import UdpFlow, wait_for_guest
from dev_cluster import wait_until

SO_RCVBUFFORCE = 33


def test_paused_agent_counts_each_lost_reply(create_cluster):
    cluster = create_cluster()
    cluster.start("--controllers=1", "--borders=1", "--hosts=1", "--agent-argument=--fast-path=off",
                  "--border-argument=--fast-path=off")
    wait_for_guest(cluster, "vm-0")
    flow = UdpFlow.open(cluster, "vm-0")
    flow.client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)

    cluster.run_cli("dev", "pause", "host-0")
    for _ in range(2500):
        for _ in range(40):
            flow.server.sendto(bytes(1400), flow.public_endpoint)
        time.sleep(0.001)
    cluster.run_cli("dev", "resume", "host-0")

    received_count = 0
    flow.client.settimeout(3)
    with contextlib.suppress(TimeoutError):
        while flow.client.recv(2000):
            received_count += 1
    lost_count = cluster.get_metric("border-0", "blocknat_border_packets_total", direction="inbound") - received_count
    assert lost_count > 1000
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_drops_total") >= 0.9 * lost_count,
               description=f"{lost_count} counted drops")
