# N206: `address drain` cut off VMs inside their floors (fixed)

**Found by** an independent tester (a model). A crawler filled one of two addresses, and the other was drained. The VMs whose floors were there were refused for 169 s, until recalled blocks had drained.

**Cause.** Every lease of the address became draining at once, whether or not its owner could get another block.

**Fix.** While the other addresses have fewer free blocks than the missing floors need, the controller publishes as active those leases that make up each VM's missing floor (`list_retained_floors`).
Recalls make room as before, and then the leases drain. The log and the agents are unchanged: a lease's published state could always go both ways, for `undrain`.

**Rejected.** Keeping a lease until its replacement is granted: an agent requests none while it has its floor. Draining as soon as one block is free:
every idle VM would release its floor, and only one would get another. Waiting for all reserved blocks, the first version: when the drain makes the gateway sliced,
they include slices for VMs that keep whole blocks, so the drain of a busy gateway would never end.

**Cost.** In such a pool, new flows inside a floor still use the draining address, so the drain takes longer, and its deadline resets them too.

**Limits.** Gateways with slices needed [N234](N234-drain-refuses-sliced-floors.md) too.

**Tests.** `DrainedFloorTest`.
