# N169: a reload forgot which borders are down

**Found by** an independent tester, a model. With one of a host's preferred borders powered off or cut off, each reload lost 150 to 200 ms of the
packets that user space forwards. UDP on the fast path lost none.

**Cause.** The successor started with every border healthy, and sent through the dead one until its probe timed out.

**Fix.** The handover lists the failed borders, and the successor counts them as silent until they answer. Probing every border at the start would not
be enough, because the packets that waited during the reload leave before the answers arrive. An agent that starts after a crash still has no such list.

**Cost.** A border that recovers during the reload is avoided until its next probe.

**Tests.** `BorderSelectionTest.ReloadedAgentAvoidsAFailedBorderUntilItAnswers` and `test_reload_loses_no_packet_while_a_border_is_down`.
