# N235: a new VM gets no port while every owner of a whole block has a flow (open)

**Found by** a model, as a limit of the fix for [N211](N211-growth-makes-no-slices.md). 63 VMs lease the 63 blocks of an address, and each keeps one TCP connection.
The next VM is refused, although quarter blocks for all 64 would need only 16 blocks.

**Cause.** The first sliced lease needs a free block, and only a VM without flows or holds releases its own. One long connection per VM prevents that for good. Adding an address ends it.

**Considered, not built.** N211 rejected draining a busy VM's block, and making slices before the last block is taken. Cutting a leased block would change a lease's owners, which S6 forbids.

**Cost.** None while it is open: nothing changed.

**Test.** `test_vm_added_to_a_pool_whose_owners_all_have_flows_gets_a_slice`, expected to fail.
