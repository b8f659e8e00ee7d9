# N139: a guest uses the NAT before its address is saved

**Found by** `test_guests_that_swap_names_in_a_reboot_are_refused`, which failed once at a load average of 130. After the power loss, one tenant's guest left through
another's gateway. It got no old reply, since a reboot ends every flow.

**Cause.** Under a `vnetN` name, a guest's first packet waited at most 0.5 s for the write of `guests`, and not at all after a failed one. A new attachment of the
fast path, a restart or a new gateway also ended the wait.

**Fix.** No packet passes until the pin is durable. The first ones wait up to 3 s. After that or a failed write, each gets a reset or an ICMP error, and counts as
the refusal `unsaved_guest`. The write is retried each second, and `FlowOwner` passes the state to the next process. The counter is the daemon's own, since a new
`RefusalReason` would change the layout of the flow memory.

**Limit.** A guest that was never saved has never had the NAT, so after a reboot the VM is the next guest that uses it, as after a silent guest (W16).

**Cost.** On a full or stalled disk, a new guest under a `vnetN` name has no NAT. Saved guests and chosen names, as the libvirt hook declares, are not affected.

**Tests.** `test_guest_is_refused_until_its_address_is_saved` and `test_guest_is_refused_while_the_disk_is_stalled`. The first test no longer waits for the file
before the power loss.
