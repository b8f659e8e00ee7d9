# N95: two VMs on a block of 0.1.0 used the same IP identifications

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md). Two VMs of one gateway and host keep flows from 0.1.0 on one block, and get
their own blocks on another address. Their large packets without DF then used the same identifications, so a server of both could join their
fragments. Only its checksum rejected the result.

**Cause.** A VM without an open range on the flow's address took the ports around the flow's own, and on such a block they are not its own.

**Fix.** The kernel program leaves such a VM's fragmentable packets to the agent, or sets DF while the agent is dead. The agent takes the ports that the VM has
[borrowed](../allocation/W29-upgrade-floors.md) there, any open range on the address, or the whole block if no other VM uses it. Without any of these it
sets DF, so nothing fragments the packet, and answers one above the tunnel's MTU with "fragmentation needed".

**Rejected.** Claims of single values, as in that tree: they do not survive a restart, and a borrower uses its values without one. Ending the flow: it would
break every flow that only needs DF.

**Cost.** Until its flows from 0.1.0 end, such a VM sends packets over 576 bytes without DF, and UDP with segmentation offload, through user space. In the last case above,
datagrams that exceed the path's MTU fail with an error until the application uses a new socket.

**Tests.** `SharedIdentificationsTest`, `ChecksumOffloadTest.VmWithASharedBlockOnAnotherAddressGetsNoIdentificationFromTheKernel`.
