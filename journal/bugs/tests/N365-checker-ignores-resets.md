# N365: the simulator's checker ignored the NAT's resets of handshakes

One run of the crawler scenario, with delays of 470 ms, reported 197 double bindings within one VM, each on a tuple in state `Opening`. It also counted
exactly 197 resets from the NAT at the servers, and 3,080 stale replies.

Late segments of a tuple's previous connection
exhausted the budget of `CollisionDetector`, which then assumes a collision. The agent moved each SYN to another port, reset the server's end, and gave
the tuple to the VM's next SYN. No two live flows shared it.

`scenarios/ports/moved-handshakes.yaml` reproduces it. With a late reply to every connection, the agent moved 3,313 SYNs, and a checker without the rule below reported 259
such bindings. Without the idle flows that make each search expensive, the same late replies moved no SYN, and it reported none.

The checker now treats such a reset like one of the VM: it ends the handshake whose SYN it follows in sequence, but no established connection
(`ResetFromTheNatEndsAHandshakeButNoConnection`). The NAT sends at most 1,000 resets a second for a VM, so a VM that moves more SYNs than that can still be reported:
once in 7,250 moves of those runs.
