# R02: `status` said healthy while a store member did not vote

- **Found by:** an independent tester, a model.
- **Symptom:** With one controller's data directory read-only, the others reported `healthy`. One more failure stopped
  all writes.
- **Cause:** The member's phase was only a local metric.
- **Fix:** A member that is stopped or catching up already reports a zero durable revision to its peers. `status` turns
  that into the alert `StoreMemberNotVoting`, which also fails `doctor`.
- **Rejected:** A new field in `PeerStatus`: older peers would not send it during an upgrade, when the answer matters
  most.
- **Cost and limits:** `status` is `degraded` until a restarted controller has rejoined.
- **Test:** `test_status_names_a_store_member_that_cannot_rejoin`.
