# W14: a guest's identity is only on disk

**Found by** two independent testers, both models. With a full disk, a guest that started while the agent was dead got its
predecessor's replies; or a restart ended the flows of an unchanged guest, or sent their replies to MAC address zero.

**Cause.** The flows are in the agent's memory, and their guest was only in `guests`, whose failed write is only logged.

**Fix.** The packet thread saves each VM's `FlowOwner` in that memory, after it has ended the previous guest's flows. It is erased
with them, and prevails over the file. The file still has the pins across reboots, and serves the first start after an upgrade. If
neither names the owner of resumed flows, they end.

A new field in `VmState` would have changed its layout. A region of its own is ignored by earlier releases.

**Cost.** Each change of a guest rewrites about 50 bytes for each VM of the host. After a downgrade and a second upgrade within one
boot, a VM whose guest changed in between loses its flows once. A pin that could not be written is still lost in a reboot.

**Test.** `test_restart_tells_guests_apart_without_a_current_guests_file` in `tests/cluster/hosts/test_guest_replacement.py`.
