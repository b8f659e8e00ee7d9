# N169: a reload forgets which borders are down (open)

**Found by** an independent tester, a model. With one of a host's preferred borders powered off or cut off, each reload lost 150 to 200 ms of the
packets that user space forwards. UDP on the fast path lost none.

**Cause.** The successor starts with every border healthy, and sends through the dead one until its probe times out.

**Open.** No fix was built. The handover would have to carry each border's health. Probing every border at the start is not enough, because the
packets that waited during the reload leave before the answers arrive.

**Test.** `test_reload_loses_no_packet_while_a_border_is_down`, an expected failure that is not strict, because the loss is a race with the probe.
