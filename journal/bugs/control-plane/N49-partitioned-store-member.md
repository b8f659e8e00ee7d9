# N49: `status` says healthy while a store member is cut off from its peers

**Found by** a tester, a model, as a case that the fix of [R02](../operations/R02-nonvoting-member.md) misses. Commit 3ece287 has it too. With
TCP port 7403 of one controller blocked, its member got no entry for 70 s. `status`, `doctor` and `blocknat_store_member_voting`
showed no fault, and the loss of one more controller stopped all writes.

**Cause.** `list_nonvoting_controllers` looks only for a durable revision of zero. This member keeps its last one.

**Fix.** A member that has had no leader for 5 s, while another member has had one, reports no durable revision, as a stopped one
does, and clears the gauge. This needs no writes, and no new field.

**Cost.** Its disk no longer counts for the watermark or for reads, to which it could add nothing new.

**Test.** `test_status_names_a_store_member_that_is_cut_off_from_its_peers`.
