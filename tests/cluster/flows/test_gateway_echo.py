"""A guest can ping its default gateway."""

from flow_region import declare_gateway, declare_vms


def test_guest_gets_echo_replies_from_its_next_hop(start_region):
    cluster = start_region([declare_gateway("shop")], declare_vms(["web"], "shop"))
    for size in (56, 4000):
        cluster.run_cli("dev", "exec", "web", "--", "ping", "-c", "1", "-W", "30", "-s", str(size), "169.254.1.1")
