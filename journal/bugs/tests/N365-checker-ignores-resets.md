# N365: the simulator's checker ignored the NAT's resets of handshakes

One run of the crawler scenario, with delays of 470 ms, reported 197 double bindings within one VM, each on a tuple in state `Opening`. It also counted
exactly 197 resets from the NAT at the servers, and 3,080 stale replies.

The cause is inferred from those counts, since pauses of the border and CPU starvation did not repeat it. Late segments of a tuple's previous connection
exhausted the budget of `CollisionDetector`, which then assumes a collision. The agent moved each SYN to another port, reset the server's end, and gave
the tuple to the VM's next SYN. No two live flows shared it.

The checker now treats such a reset like one of the VM: it ends the handshake whose SYN it follows in sequence, but no established connection
(`ResetFromTheNatEndsAHandshakeButNoConnection`).
