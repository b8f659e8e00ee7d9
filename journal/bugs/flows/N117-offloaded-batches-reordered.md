# N117: the kernel path reordered a socket that mixes offloaded batches and single datagrams

**Found by** an independent tester, a model. With batches of 10 segments and 4 single datagrams in turn, about 1,900 of 2,800 arrived three
or more positions late, which QUIC counts as loss. None was lost. User space and nftables keep the order.

**Cause.** With egress through the tunnel, the host's program leaves a batch to the agent, and forwarded the flow's single datagrams at once.
Offloaded TCP without DF can be split between the two paths in the same way.

**Fix.** A program that leaves an offloaded packet to its daemon notes the flow and the time in a table of 4,096 entries, and leaves
the flow's other packets to the daemon for 100 ms. With that on the host alone, 374 were still late: the agent sends a batch as merged tunnel
datagrams, which the border's program leaves to its daemon too. With the same rule there, none is late. Turning off the agent's segmentation
offload instead was rejected, since a border's network card would merge the datagrams again.

**Cost.** A table lookup for each outbound packet on a host, except TCP with DF, and on a border for packets from an agent's socket. If a daemon
dies or stalls, a flow also loses its other packets for 100 ms after each batch, on a host until the program counts the agent as dead.
The order is not guaranteed when a diversion ends, when a daemon is over 100 ms behind, or when two flows share an entry.

**Test.** `test_single_datagram_does_not_overtake_an_offloaded_batch`.
