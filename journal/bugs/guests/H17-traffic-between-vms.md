# H17: the agent reads a bridged guest's traffic to other VMs

**Found by** an independent tester (a model). It used 1.1 CPU seconds in 4 s, and counted frames that were not lost as
`interface_overload`.

**Cause.** While a port has no guest MAC address, the program returns every frame to the agent's socket.

**Fix.** It then returns only the frames to a MAC address with the gateways' prefix, `02:62`. It has no cost.

**Test.** `test_traffic_between_bridged_vms_is_not_counted_as_lost`.
