"""Operator policy holds on both hosts of a migration."""

import pytest

from api_session import ApiSession
from migrating_guests import assert_reset
from tcp_pairs import assert_connected


def test_limit_and_rule_that_are_set_during_a_move_apply_at_its_destination(region):
    api, guest = ApiSession(region.cluster), region.add_guest(has_guest_id=True)
    [kept_pair], [denied_pair] = guest.open_tcp_pairs(), guest.open_tcp_pairs()
    guest.announce_host("host-1")

    api.send_request("PUT", f"/v1/vm_limits/{guest.name}", {"max_ports": 2})
    api.update_resource("/v1/settings", denied_destinations=[{"ports": denied_pair[0].getpeername()[1]}])
    guest.switch_host("host-1")
    guest.migrate("host-1", "--wait")

    assert_connected(kept_pair)
    assert_reset(denied_pair[1])
    assert len(guest.open_tcp_pairs(2)) == 2
    with pytest.raises(ConnectionRefusedError):
        guest.open_tcp_pairs(3)
