# N228: changes of the nftables ruleset stopped the attachment of VMs

**Found by** an independent tester, a model, in the fix of [N201](N201-nftables-redirect-to-an-ifb.md). A host had an IFB and 50,000 `netdev` rules, and a set of another table
changed up to 10 times a second. A new VM was not attached within 30 s. With 5,000 rules, that took changes without a pause.

**Cause.** Every transaction interrupts the dump of the rules. After nine attempts the whole pass over the interfaces failed.

**Fix.** The last attempt of this dump continues after an interruption. Taking every table for a redirecting one was rejected, because it would detach persistent TAPs.

**Cost.** That attempt can miss a `fwd` rule if other rules are deleted during it, until the pass that the deletion schedules. In the run above, an attachment takes up to 3 s, and took up to 1 s before N201's fix.

**Tests.** `test_vm_attaches_while_set_updates_interrupt_each_dump_of_the_netdev_rules` fails without the fix. `KernelInterfaceTest.DumpThatIsAlwaysInterruptedCompletesOnlyIfItMayBeInconsistent` checks the last attempt.
