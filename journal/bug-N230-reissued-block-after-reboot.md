# N230: after a reboot, a reissued block passes a previous guest's replies to the next guest (open)

**Found by** an independent tester, a model. In a full pool, a host was powered off while 1,000 UDP peers kept sending. Its VM got its floor block back, and a guest
with another MAC address took the VM's interface. That guest's flows to the same server received the old streams. No other declared VM is exposed.

**Cause.** A reissued block has no probation, because its VM needs none against its own flows. S10 also separates the guests of one VM, but only by the host's records,
which a reboot erases. By the code, so does a reload or crash of the agent between the revocation and the first sweep after the reissue.

**Not fixed**, and no fix was built. A probation would refuse UDP and ICMP for 3 minutes after each reboot in a short pool, which the reissue exists to prevent. To spare
an unchanged guest that, the host would have to save each guest's identity on its disk, and report it with its demand.

**Workaround.** Delete the VM and declare it anew when its interface passes to another guest.

**Cost.** None, as nothing has changed.

**Test.** `test_next_guest_gets_no_tuple_of_the_previous_guest_after_a_reboot_in_a_full_pool`, an expected failure.
