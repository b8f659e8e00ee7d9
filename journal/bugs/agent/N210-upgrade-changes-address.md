# N210: the upgrade from 0.1.0 stopped the large datagrams of established flows

**Found by** an independent tester, a model, in the fix of [N95](../flows/N95-shared-block-identifications.md). A gateway had two addresses, and six VMs of a host sent
datagrams of 3,000 bytes on flows from 0.1.0. After the upgrade, five of them lost every such datagram. With one address none did.

**Cause.** A VM's first own block came from the address with the most free blocks, which the shared block's address is least likely to be. The VM then had no
IP identifications for its old flows, which is N95's last case.

**Fix.** A VM without a block of its own prefers the address of its host's latest shared block. It thereby also keeps its public address.

**Limit.** N95's last case remains if that address is full or draining, or if the host's shared blocks of one gateway are on several addresses.

**Cost.** One more scan of the host's blocks for a VM's first grant; its time was not measured. An upgrade no longer spreads a host's VMs over the addresses.

**Test.** `VmLeaseTest.VmsOfAnUpgradedAgentStayOnTheAddressOfItsSharedBlock` fails without the fix.
