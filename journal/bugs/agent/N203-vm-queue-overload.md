# N203: a backlog in a VM's own queue refuses nothing (open)

**Found by** an independent tester, a model. With `--fast-path off`, a guest opened UDP flows faster than the agent translated them. 550,000 were opened and none was
refused, while that VM's established flow lost about 70% of its packets. They were counted as `interface_overload`. A neighbour lost nothing.

**Cause.** Only the tunnel's socket and the simulator's link report a backlog to the load shedder.

**Not fixed**, and no fix was built. The shedder limits the whole host, so one guest's backlog would refuse its neighbours' connections, which work today. A refusal also
costs about as much as a new flow, so the queue would probably still overflow. `max_connection_rate_per_vm` has the same cost.

**Cost.** None, as nothing has changed.

**Test.** `test_new_flows_that_overflow_their_vms_queue_are_refused`, an expected failure that depends on the machine's speed.
