"""The agent shares the tunnel's port with an overlay network, such as OVN's."""

import urllib.request

import pytest

from dev_cluster import KERNEL_VERSION, wait_until
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 1), reason="the fast path requires Linux 6.1")


def create_overlay(cluster, name, number, remote_address):
    """A kernel without Geneve gets a VXLAN device, whose socket takes the port in the same way."""
    options = f"id 7 remote {remote_address} dstport 6081"
    cluster.run_in(name, "sh", "-e", input=f"""
        ip link add overlay up type geneve {options} || ip link add overlay up type vxlan {options}
        ip address add 192.168.9.{number}/24 dev overlay""")


def wait_for_ping(cluster, namespace, address):
    wait_until(lambda: cluster.run_in(namespace, "ping", "-c1", "-w2", address, check=False).returncode == 0, 60,
               f"a reply from {address} to {namespace}")


@pytest.mark.parametrize("border_mode", ["on", "off"])
def test_agent_shares_its_port_with_an_overlay_network(create_cluster, tmp_path, border_mode):
    config_path = tmp_path / "agent.conf"
    config_path.write_text("")
    cluster = create_cluster().start("--controllers=1", "--borders=1", "--hosts=2",
                                     f"--agent-argument=--config={config_path}",
                                     f"--border-argument=--fast-path={border_mode}")
    nodes = cluster.get_nodes()
    # The overlay is there before the agent on host-0, and after it on host-1.
    cluster.run_cli("dev", "power-off", "host-0", "host-1")
    create_overlay(cluster, "host-0", 1, nodes["host-1"]["address"])
    cluster.run_cli("dev", "start", "host-0")
    cluster.wait_for_listener("host-0", 16081)
    config_path.write_text("socket-port = 7081")
    cluster.run_cli("dev", "start", "host-1")
    cluster.wait_for_listener("host-1", 7081)
    create_overlay(cluster, "host-1", 2, nodes["host-0"]["address"])
    config_path.write_text("")
    # A firewall needs no rule for the socket's own port.
    cluster.run_in("host-0", "nft", "table ip guard { chain input { type filter hook input priority 0; "
                                    "udp dport != 6081 drop; }; }")
    # The host receives as from a wire, so a Geneve device merges the tunnel's segments.
    cluster.run_in("border-0", "ethtool", "--offload", "eth0", "tso", "off", "tx-udp-segmentation", "off")
    cluster.run_in("underlay", "sh", "-ec", "for port in /sys/class/net/port*; do ethtool -K ${port##*/} tso off; done")
    cluster.run_in("host-0", "ethtool", "--offload", "eth0", "gro", "on")

    for vm in cluster.get_json("get", "vms")["vms"]:
        wait_for_ping(cluster, vm["name"], SERVER_ADDRESS)  # The reply passes the agent's socket.
    wait_for_ping(cluster, "host-0", "192.168.9.2")
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    assert_bulk_transfer_is_intact(pair)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(f"http://{nodes['host-0']['metrics']}/readyz", timeout=10).status == 200
    # Other agents connect to the declared port for a migration.
    wait_until(lambda: cluster.run_in("host-0", "ss", "-Hlnt", "sport = :6081").stdout, description="a TCP listener")

    cluster.run_cli("host", "reload", "host-0")
    wait_for_ping(cluster, "vm-0", SERVER_ADDRESS)
    cluster.run_cli("dev", "kill", "host-0")
    assert_bulk_transfer_is_intact(pair)
    wait_for_ping(cluster, "host-0", "192.168.9.2")
