# N190: a VM on the `gateway_port` path loses packets when a neighbor starts

**Found by** an independent tester, a model, with one UDP round trip after another on a bridge that has a rule. 40 declarations and deletions of another VM
lost 4 datagrams, and about one reload in four lost one. Nothing was counted. Commit 4d552e7 did the same.

**Cause.** The agent deleted its bridge table and created it again for each change. The transaction is atomic, but the hooks are not: the likely loss is a frame
that passes a hook of each table. That step was not traced.

**Fix.** The agent flushes the table's rules and sets and fills them again, which keeps the hooks. It replaces the table only if that fails, or if its chains are
wrong. 80 such changes and 40 s of reloads then lost nothing in 1.1 million round trips.

**Limit.** The upgrade from a release whose table has other sets still replaces it.

**Cost.** `nft` runs twice when the update fails, as at an upgrade that changes the sets. The time of a flush against that of a replacement was not
measured.

**Test.** `test_new_vm_keeps_the_hooks_of_the_agents_bridge_table`.
