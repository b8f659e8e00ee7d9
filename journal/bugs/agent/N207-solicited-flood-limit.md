# N207: solicited replies started a flood limit

**Found by** an independent tester, a model. With `--vm-mtu 1400`, a stream of 1,500-byte replies without DF saturated the agent, which limited a flood to the VM's private
address. If that was also another gateway's public address, that tenant lost its UDP replies.

**Cause.** The translator sends the fragments itself, and the flood limiter took each packet that the caller did not send as undelivered.

**Fix.** `Packet::was_fragmented` exempts such a packet.

**Cost.** One more store per packet. Not timed.

**Test.** `FragmentedRepliesTest`.
