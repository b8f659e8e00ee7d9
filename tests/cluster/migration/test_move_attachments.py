"""Moves of guests on bridges, and moves during which an agent is reloaded."""

import pytest

from attachments import run_ip_commands
from migrating_guests import GuestFlows, MigratingGuest


class BridgedGuest(MigratingGuest):
    """Its interface is a port of a bridge on each host."""

    def connect_host(self, host):
        super().connect_host(host)
        run_ip_commands(self.cluster, host, f"link add br-{self.name} up type bridge",
                        f"link set {self.interface} master br-{self.name}")


class TapGuest(BridgedGuest):
    """Its VM declares a `tap:` interface on that bridge."""

    def connect_host(self, host):
        super().connect_host(host)
        run_ip_commands(self.cluster, host, f"tuntap add {self.interface}-nat mode tap",
                        f"link set {self.interface}-nat master br-{self.name} up")

    def build_declaration(self, host):
        return super().build_declaration(host) | {"interface": f"tap:{self.interface}-nat"}


@pytest.mark.parametrize("name, guest_class", [("port", BridgedGuest), ("tap", TapGuest)], ids=["port", "tap"])
def test_flows_follow_a_guest_on_a_bridge(region, name, guest_class):
    guest = guest_class(region, name, "host-0", "10.0.0.5", "shop", region.hosts[:2], guest_id=name)
    guest.declare_host("host-0", "--wait")
    flows = GuestFlows(guest)

    guest.switch_host("host-1")
    guest.migrate("host-1", "--wait")
    flows.assert_kept()

    guest.announce_host("host-0")
    guest.switch_host("host-0")
    flows.assert_kept()
    guest.migrate("host-0", "--wait")
    flows.assert_kept()


def test_flows_survive_a_reload_of_each_agent_before_and_after_the_switch(region):
    guest = region.add_guest(hosts=region.hosts[:2])
    flows = GuestFlows(guest)

    def reload_agents():
        for host in region.hosts[:2]:
            assert [status["state"] for status in region.cluster.get_json("host", "reload", host)] == ["succeeded"]
            flows.assert_kept()

    guest.announce_host("host-1")
    reload_agents()
    guest.switch_host("host-1")
    guest.wait_for_switch()
    reload_agents()
    guest.migrate("host-1", "--wait")

    flows.assert_kept()
