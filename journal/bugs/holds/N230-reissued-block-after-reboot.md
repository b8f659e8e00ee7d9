# N230: after a reboot, a reissued block passes a previous guest's replies to the next guest

Fixed by [long holds](../../decisions/long-holds.md). The rest describes release 0.2.0.

**Found by** an independent tester, a model. In a full pool, a host was powered off while 1,000 UDP peers kept sending. Its VM got its floor block back, and a guest
with another MAC address took the VM's interface. That guest's flows to the same server received the old streams. No other declared VM is exposed.

**Cause.** A reissued block has no probation, because its VM needs none against its own flows. S10 also separates the guests of one VM, but only by the host's records,
which a reboot erases. By the code, so does a reload or crash of the agent between the revocation and the first sweep after the reissue.

**Not fixed.** A probation for every reissued block would refuse UDP and ICMP for 3 minutes after each reboot in a short pool, which the reissue exists to prevent.

**Tried: a probation at the change of guest.** A prototype of about 25 lines marked the lease as reissued in the host's view. The agent then waited for a whole hold without a
stray datagram, and `Vm::detach_guest` started a probation if the guest changed before that. The `guests` file already has each guest's MAC address, and a change
during the power-off started the probation too. Each schedule ran once on a dev cluster, with 1,000 streams and then 1,024 new flows:

| Schedule | New flows answered | Misdelivered datagrams |
| --- | --- | --- |
| Reboot, reissue, new guest, without the prototype | 1,024 | 4,758 |
| The same with it | 0 | 0 |
| The same, then a reload | 24 | 0 |
| New guest while the host is off | 0 | 0 |
| Reboot with the same guest | 1,024 | 0 |
| **New guest, then the reboot** | 1,024 | **4,062** |

It was not merged, for three reasons. The second and third each failed a unit test of the translator.

1. A guest that changed before the reboot is the saved one, and the reboot erases its predecessor's holds. The host would have to save durably that such holds exist, before
   the new guest's first flow.
2. The probation does not survive a restart of the agent, because the lease's `needs_probation` is false. Recorded tuples stay held, but a periodic peer that has not sent yet has no record.
3. Without records, a scan cannot be told from an old peer. One stray datagram every 10 s kept the wait from ending, and a change of guest an hour later refused all UDP. A guest
   that closes and reopens its TAP counts as changed, so the same guest would lose its floor too. Strays need a record per tuple.

By the code, a change that the agent sees before the lease arrives also starts no probation. The deterministic simulation was not run on the prototype.

**Workaround.** Delete the VM and declare it anew when its interface passes to another guest.

**Cost.** None, as nothing has changed.

**Test.** `test_next_guest_gets_no_tuple_of_the_previous_guest_after_a_reboot_in_a_full_pool`, an expected failure. Its `wait_until_connected` after the reissue uses ping, which a
probation refuses, so a fix by probation must replace that wait with one for TCP.
