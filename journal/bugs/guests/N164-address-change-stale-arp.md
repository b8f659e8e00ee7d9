# N164: after a change of a VM's `address`, its packets vanish for up to 50 s

**Found by** an independent tester, a model. Every connection timed out, and nothing was counted, until the guest's ARP entry for `next_hop` failed.

**Cause.** The gateway's MAC address contains the VM's address. The agent ignored frames to the old one, and did not tell the guest.

**Fix.** When a VM gets a new attachment on the same host, the agent sends the previous attachment's guest a gratuitous ARP request, and repeats it for 2.5 s.

It is a unicast. A broadcast on a switch with several VMs would give all of them this VM's gateway. An ARP request for the VM's address would teach the agent
the MAC address of a silent guest, and Linux lets it replace only an entry that is 1 s old.

**Limit.** A guest that changes its host and its address at once, or whose agent has lost its memory, still waits for its entry to fail.

**Cost.** 11 frames for each such change.

**Test.** `test_guest_learns_the_gateways_mac_address_after_a_change_of_its_address`.
