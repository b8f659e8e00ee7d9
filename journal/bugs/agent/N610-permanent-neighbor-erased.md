# N610: a failed lookup erased a static ARP entry

**Symptom.** One of 562 agents on separate machines lost all connectivity half a second after its start, with "No route to host". Its next hop had a permanent entry and answers no ARP.

**Cause.** Agents and borders ask Linux to resolve a neighbor (`NTF_USE`) if its lookup fails. On an existing entry, that request clears `NUD_PERMANENT`.
That the lookup failed is inferred: nothing else changes the entry. The probable reason is a resize of the ARP table, which all namespaces share and which had just reached 128 entries.

**Fix.** After a failed lookup, the request has `NLM_F_EXCL`.

**Test.** `RoutesTest.ResolvingANeighborThatALookupMissedKeepsItsPermanentEntry`. It makes the request, and does not reproduce the failed lookup.
