# N183: a reload drops a packet that the program is translating

**Found by** `test_reload_turns_the_fast_path_off_and_on_without_loss`, which lost one datagram on a loaded machine.

**Cause.** A reload disables each VM's port for a moment. A program that saw the port change between its two checks dropped the packet. In a loop of reloads
with the fast path off and on, 3 of 134 cycles lost a datagram, and two of those had one in `blocknat_fast_path_dropped_packets_total`. The third, on the
programs of commit 4d552e7, had no counted drop and is not explained.

**Fix.** The program leaves such a packet to the daemon, which checks the guest itself. None of 201 cycles then lost one.

**Limit.** A DNS packet was still dropped, until [N573](N573-reload-drops-a-dns-packet.md).

**Cost.** A packet that meets the race passes through user space and is tracked twice, so later packets can overtake it. Other packets take the same
steps as before. Nothing was measured.

**Tests.** That test meets the race only by chance, and nothing can stop a program between its checks. `ChangeOfThePortDuringATranslationDropsNoPacket` therefore
changes the port in a loop on another thread. It failed 20 of 20 runs without the fix.
