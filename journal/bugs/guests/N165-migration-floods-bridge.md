# N165: a guest that migrates onto a shared bridge floods its NAT packets

**Found by** an independent tester, a model. Another tenant's guest received the migrated guest's outbound packets for 0.2 to 0.6 s, and for as long as the
controller was down. No reply was misdelivered.

**Cause.** The gateway's MAC address survives a migration, so the guest sends without ARP. Only the agent added the bridge's entry for it, which needs the
declaration.

**Fix.** The hook adds the entry in its `started` call, before the guest runs, and needs no controller for that.

**Limit.** Without the hook, nothing on the host knows the guest's address before its declaration, and a bridge has no entries for a prefix. The manual gives the
command. A running VM whose device joins another bridge floods until the agent's next pass.

**Cost.** One more command for each start of a bridged guest.

**Test.** `test_bridge_floods_no_packet_of_a_migrated_guest_before_its_declaration`.
