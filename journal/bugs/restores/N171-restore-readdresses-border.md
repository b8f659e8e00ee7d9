# N171: a restore gave a running border its old address

**Found by** an independent tester, a model. A border had moved after the backup. After the restore it stayed
`catching_up`, and the current manifest was refused as a whole.

**Cause.** A regression of N115. An inherited member took the backup's whole declaration, and that address became
binding.

**Fix.** An inherited member keeps its underlay endpoint, and the restored declaration gets it too.

**Cost.** A restore does not undo a border's move. If the backup declares another node at that endpoint, the next
manifest must move or delete that node.

**Tests.** `RestoredMembershipTest.KeepsTheEndpointOfABorderThatMovedAfterTheBackup`.
