# W23: change IDs and UIDs repeated after a restore

**Found by** two independent testers, both models. `rollback` of a listed ID deleted another tenant's VM, and a stale
`delete --uid` removed a newer host.

**Cause.** A change ID was the log sequence, which a restore rewinds. A restore skipped only the UIDs of gateways and VMs.

**Fix.** The ID is `EPOCH-SEQUENCE`. The history always held the epoch, so old segments get the new IDs too. An ID without
an epoch still works unless the searched history has it in two epochs, which gives 409 with both IDs. A restore also skips
one to two million UIDs of hosts and borders, at random.

**Cost.** IDs are longer, and a controller of an earlier release rejects them.

**Limit.** A restored resource returns with the backup's `generation`, so those numbers repeat.

**Test.** `test_restore_repeats_no_change_id_and_no_uid`.
