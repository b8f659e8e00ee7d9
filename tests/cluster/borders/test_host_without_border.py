"""A host that reaches no border refuses new connections, and keeps the established ones."""

from audit.underlay import Underlay
from dev_cluster import wait_until
from tcp_pairs import TcpServer, assert_connected, is_refused


def test_new_connections_are_refused_until_a_border_answers(create_cluster, packet_path_arguments):
    cluster = create_cluster().start("--controllers=1", "--borders=2", "--hosts=1", *packet_path_arguments)
    server = TcpServer(cluster)
    [pair] = server.open_pairs("vm-0")

    with Underlay(cluster).partition_node("host-0", ["border-0", "border-1"], "both"):
        wait_until(lambda: is_refused(cluster, "vm-0"))
        assert cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="no_border") > 0
        assert "reached no border" in cluster.run_cli("diagnose", "vm", "vm-0", check=False).stdout

    wait_until(lambda: server.open_pairs("vm-0"))
    assert_connected(pair)
