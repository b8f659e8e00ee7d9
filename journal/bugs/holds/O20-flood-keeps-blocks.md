# O20: a flood to one port kept every idle block of its address

**Found by** an independent tester, a model. During a flood to one port of a throttled agent, about 790 idle blocks stayed
leased, and 13,000 of a neighbour's 20,000 flows were refused.

**Cause.** A flood limit drops only the packets of one protocol and, if it can, one port. The agent still counted that time
as loss for every UDP and ICMP hold on the address.

**Fix.** A limit on one port delays only the holds and the probation of that port's block, and a TCP limit delays none.
A limit on all ports, and an overflow of the socket, still delay them all, because any peer's packets may be lost. There
is no cost.

**Test.** `FloodedPortTest`.

**It returned** with the fix of [N103](N103-border-drops-as-silence.md): about 795 of 798 blocks stayed leased in every run of the tester's script, while `FloodedPortTest` passed.
An instrumented agent showed why. In 25 s, one border shed 2.6 million packets of the flood and marked 367 of 1,230 probes as having recent drops, which stopped
the whole address's holds. The agent's own socket never overflowed, and its limit stayed on one port.

**Second fix.** If all of a border's recent drops for an address are UDP packets to one aligned range of 1,024 ports, its answer names the range. The agent then counts
that probe as returned, and delays the holds and probations of the range's blocks by the time since the last such answer, up to a whole hold. Shed TCP packets mark nothing.
The old flag stays set, so an earlier agent still delays the whole address. The frame had no room for a finer range.
That misdelivered streams, so [N222](N222-shed-peer-beside-flood.md) narrowed it.

**Cost.** A flood keeps up to 16 blocks of 64 ports. Drops in two ranges within a second, of ICMP or of fragments still delay the whole address, and an overflow of the
border's queue all addresses. The border parses each shed packet once more.

**Tests.** `test_flood_to_one_port_keeps_no_distant_block_leased`, `AddressProbeNamesThePortsOfDropsOnlyIfOneRangeHasThemAll`, `HoldWaitsWhileABorderDropsPacketsToItsPorts` and
`HoldEndsOnTimeWhileABorderDropsPacketsToOtherPorts`.
