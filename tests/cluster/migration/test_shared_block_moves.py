"""The flows of VMs that have slices of one block follow them too."""

import pytest

from api_session import ApiSession
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from migrating_guests import PACKET_PATHS, GuestFlows
from tcp_pairs import assert_connected


def find_lease(cluster, tcp_pair):
    [lease] = cluster.get_json("lookup", "{}:{}".format(*tcp_pair[1].getpeername()))["leases"]
    return lease


def create_sliced_region(create_region, packet_path):
    region = create_region(packet_path, controller_count=1, block_size=1024, min_ports_per_vm=128)
    region.cluster.apply_manifest(vms=[{"name": f"idle{index}", "gateway": "shop", "host": "host-2",
                                        "address": "10.0.1.1", "interface": f"bn-idle{index}"} for index in range(70)])
    return region


@pytest.mark.parametrize("packet_path", PACKET_PATHS)
def test_flows_use_the_source_until_they_end_or_their_block_follows_its_owners(create_region, packet_path):
    region = create_sliced_region(create_region, packet_path)
    cluster = region.cluster
    first, second, third, brief = guests = [region.add_guest() for _ in range(4)]
    wait_until(lambda: len({find_lease(cluster, guest.open_tcp_pairs()[0])["id"] for guest in guests[:3]}) == 1,
               description="one block for the guests")
    all_flows = [GuestFlows(guest) for guest in guests[:3]]
    [brief_pair] = brief.open_tcp_pairs()
    assert find_lease(cluster, brief_pair)["id"] == find_lease(cluster, all_flows[0].tcp_pairs[0])["id"]

    # The move of one owner ends with its last flow on the block.
    brief.switch_host("host-2")
    assert "have not applied it: host-0" in brief.migrate("host-2", "--wait", "--timeout=4s", check=False).stderr
    assert_connected(brief_pair)
    for endpoint in brief_pair:
        endpoint.close()
    brief.migrate("host-2", "--wait")
    assert_connected(brief.open_tcp_pairs()[0])

    first.announce_host("host-1")
    first.switch_host("host-1")
    first.migrate("host-1")
    for flows in all_flows:
        flows.assert_kept()
    ApiSession(cluster, "hypervisor", "host-1").send_request("POST", "/v1/hosts/host-0/migrate?host=host-1",
                                                             expected_status=403)
    for guest in second, third:
        guest.switch_host("host-1")
    cluster.run_cli("host", "migrate", "host-0", "--to", "host-1", "--wait")

    assert [guest.list_moves() for guest in guests] == [[]] * len(guests)
    cluster.run_cli("dev", "power-off", "host-0")
    for guest, flows in zip(guests, all_flows):
        flows.assert_kept()
        assert_connected(guest.open_tcp_pairs()[0])


@mark_known_bug("N485", "a block has one host, so the flows of an owner that moves alone stay on the source")
def test_owner_that_moves_alone_does_not_need_its_source(create_region):
    region = create_sliced_region(create_region, PACKET_PATHS[0])
    guests = [region.add_guest() for _ in range(2)]
    wait_until(lambda: len({find_lease(region.cluster, guest.open_tcp_pairs()[0])["id"] for guest in guests}) == 1,
               description="one block for the guests")
    [pair] = guests[0].open_tcp_pairs()
    guests[0].switch_host("host-1")
    guests[0].migrate("host-1")
    assert_connected(pair)

    result = guests[0].migrate("host-1", "--wait", "--timeout=2s", check=False)

    assert_fixed("have not applied it: host-0" not in result.stderr, "the move still needs host-0")
