# N42: the agent's ARP request pins a `vnetN` VM to the wrong MAC address of its own guest

**Found by** a tester, a model. A `vnetN` guest has its address on a macvlan of its NIC, with default sysctls, and is silent when
the agent asks. Linux answers ARP for any local address on any device, so the NIC answers first. The NIC's MAC address is pinned.
The guest's frames come from the macvlan's, and are dropped as another guest's. The pin is saved.

**Cause.** `answer_arp_request` (src/io/device/ethernet.cpp) pins the sender of the first ARP reply.

**Fix.** The replies do not show which device has the address. If a second MAC address answers before the guest has used the pin,
the pin is ambiguous, and passes to the first station on that device that sends a packet or a request for the next hop from the VM's
address. `FlowOwner` keeps that state across restarts of the agent. A new device ends it, so the next guest is still refused.

That left a guest without the NAT if it got a new device or bridge, or its host rebooted, before its first connection. The agent now
also records up to 16 of the other MAC addresses that answered, until the pin is used. On a later device, only they can take the pin.
Each has a line in `guests` before the VM's own. Earlier releases keep a VM's last line, so the format's version is unchanged.

Rejected: reopening the pin whenever the pinned address answers together with another would let a second station take a pin in use.

**Cost.** Up to 16 more lines in `guests` for a VM with an unused, ambiguous pin. Until its first packet, any of the stations that answered can take
that pin.

**Tests.** `test_pinned_guest_with_its_address_on_a_macvlan_has_the_nat` and
`test_macvlan_guest_that_joins_a_bridge_before_its_first_packet_has_the_nat` in `tests/cluster/hosts/test_guest_acceptance.py`, and
four on ARP replies in `tests/io/device/ethernet_test.cpp`.
