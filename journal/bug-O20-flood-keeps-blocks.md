# O20: a flood to one port kept every idle block of its address

**Found by** an independent tester, a model. During a flood to one port of a throttled agent, about 790 idle blocks stayed
leased, and 13,000 of a neighbour's 20,000 flows were refused.

**Cause.** A flood limit drops only the packets of one protocol and, if it can, one port. The agent still counted that time
as loss for every UDP and ICMP hold on the address.

**Fix.** A limit on one port delays only the holds and the probation of that port's block, and a TCP limit delays none.
A limit on all ports, and an overflow of the socket, still delay them all, because any peer's packets may be lost. There
is no cost.

**Test.** `FloodedPortTest`.

**Open again.** The tester's script shows the bug in 5 of 5 runs of 8bcc463e, and in 4 of 4 of 4d552e7: about 795 of 798 blocks stay leased. `FloodedPortTest` still passes.
The probable cause is [N103](bug-N103-border-drops-as-silence.md) or N44, which stop an address's holds while its probes are lost or its border drops packets. That was not confirmed.
