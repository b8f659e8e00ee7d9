"""Borders have BIRD announce the prefixes of the address pools."""

import pytest

from api_session import ApiSession
from border_routing import ALL_BORDERS, BIRD, list_next_hops, make_border_config, run_bird, wait_for_next_hops
from dev_cluster import wait_until
from tcp_pairs import TcpServer, assert_connected

pytestmark = pytest.mark.skipif(BIRD is None, reason="BIRD 2 is not installed")
PREFIX, SECOND_PREFIX = "198.18.0.0/24", "198.18.7.0/24"


def test_pools_prefix_is_announced_and_withdrawn_by_each_border_that_includes_the_file(create_cluster):
    cluster = create_cluster().start("--borders", len(ALL_BORDERS), "--external-routing",
                                     "--border-argument=--bird-socket=bird.ctl",
                                     "--border-argument=--bird-routes=pools.conf")
    directories = [next(cluster.directory.glob(f"**/border-{index}/**/border.lock")).parent
                   for index in sorted(ALL_BORDERS)]
    for index, directory in enumerate(directories):
        (directory / "bird.ctl").symlink_to(cluster.directory / f"border-{index}.ctl")

    def make_config(index):
        return make_border_config(index).replace("/run/blocknat-pools", f"{directories[index]}/pools")

    with run_bird(cluster, lambda index: make_border_config(index) if index == 2 else make_config(index)):
        api, server = ApiSession(cluster), TcpServer(cluster)
        [old_pair] = server.open_pairs("vm-0")
        result = api.send_request("POST", "/v1/apply?wait=20s", {
            "address_pools": [{"name": "public", "prefixes": [PREFIX]}],
            "gateways": [{"name": "new", "address_pool": "public"}],
            "vms": [{**api.get("/v1/vms/vm-2"), "gateway": "new"}]})
        assert result["warnings"] == []
        wait_for_next_hops(cluster, {0, 1}, PREFIX)
        assert (directories[0] / "pools.conf").stat().st_mode & 0o777 == 0o644, "the user bird must read it (N560)"
        log_path = cluster.directory / "dev-cluster/logs/border-2.log"
        wait_until(lambda: "include it as bird.conf.example does" in log_path.read_text())
        (cluster.directory / "border-2.conf").write_text(make_config(2))
        wait_until(lambda: list_next_hops(cluster, PREFIX) == ALL_BORDERS, 60)
        [pair] = wait_until(lambda: server.open_pairs("vm-2"))
        assert pair[1].getpeername()[0] == "198.18.0.0"

        api.update_resource("/v1/address_pools/public", prefixes=[PREFIX, SECOND_PREFIX])
        wait_for_next_hops(cluster, ALL_BORDERS, SECOND_PREFIX)
        cluster.run_cli("border", "drain", "border-0", "--wait")
        wait_for_next_hops(cluster, {1, 2}, SECOND_PREFIX)
        api.update_resource("/v1/address_pools/public", prefixes=[PREFIX])
        wait_for_next_hops(cluster, set(), SECOND_PREFIX)

        for connected_pair in old_pair, pair:
            assert_connected(connected_pair)
