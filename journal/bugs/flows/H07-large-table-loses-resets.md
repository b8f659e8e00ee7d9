# H07: removing a busy VM loses resets and flow log ends

**Found by** an independent tester, a model. After a change of a VM with 40,200 flows, 39 of 200 sockets got a reset, and the flow log had
8,348 ends and no `gap`.

**Cause.** The removal swept 2,048 buckets, and then closed the port and forgot the declaration. The rest of the sweep needed both.

**Fix.** The declaration is kept until the sweep has ended. Before the port closes, the rest of the table is read once, only to reset the
guest's connections. Keeping the port open instead would delay the VM's successor on that interface. A change of the guest does not
read the table: that guest is gone, and could otherwise stall the agent at will.

**Cost.** A deletion or change reads the VM's whole table in one callback.

**Limit.** At most 65,536 further resets go to the guest. Its other sockets get one with their next segment, if the VM is still declared.

**Test.** `VmRemovalTest`.
