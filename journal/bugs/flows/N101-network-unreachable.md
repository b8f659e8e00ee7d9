# N101: a border's "network unreachable" reached VMs

**Found by** a model that compared the code with commit 967fd65, which has the same fix.

**Cause.** Between the loss of its default route and the hosts' failover, a border's kernel answered outbound packets with
ICMP errors. The border forwarded them, and they abort a connection that is opening.

**Fix.** The border drops that error if it comes from its own TUN device, and counts it as `send_error`.

**Cost.** One comparison per packet in user space.

**Test.** `test_missing_route_of_a_border_is_not_reported_to_the_vm`.
