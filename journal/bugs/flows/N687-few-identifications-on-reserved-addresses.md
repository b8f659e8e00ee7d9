# N687: few IP identifications on a reserved address (open)

**Found by** a reviewer, which is a model. `choose_identification` takes its values from the ranges in the VM's table, which has no reserved range. For a source rule's flow it therefore always falls back to
`min_range_size` ports around the flow's own. 2,000 packets without DF got 64 values, and 8 once the VM also had a slice of 8 ports. The demand for fragments adds only unreserved blocks, which do not help.

The values are the VM's own (`IdentificationsAreFromTheReservedBlock`), so no other VM's fragments are joined. A fix needs the size of the flow's range in the kernel programs.

**Test.** `IdentificationsAreFromEveryReservedBlock` expects the failure.
