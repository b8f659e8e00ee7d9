# W31: a controller that had missed a revocation served the client

**Found by** two independent testers, both models. A controller that was down during `certificate revoke` accepted the
client for its first 1 to 3 s, which let a revoked admin create a token under another name. A revocation that met a full
disk was enforced, but never saved.

**Cause.** Revocations are outside the store, so that they can repair it. A controller served from its own file and polled
one random controller a second. `merge_identities` saved only when the registry in memory changed, which it does once.

**Fix.** `RevocationGate` holds each request until the controller has read a majority's registries within the last 2 s. A
revocation without a warning is on a majority, so the two overlap. This also covers a pause and a partition, which waiting
once at the start would not. An unsaved registry stays marked, and each poll tries to save it.

**Cost.** The first request after 2 s of idleness waits for a TLS handshake with a peer. A controller in a minority cannot
tell dead peers from peers that have revoked its client, so it refuses writes, tokens and renewals. Replacing most
controllers therefore needs a surviving controller's credentials.

**Limit.** A running controller in a minority still answers reads, marked as stale, and any controller answers
`/v1/version`. Sessions of agents and borders do not wait for the gate, whose first round starts with the process.

**Tests.** `tests/cluster/operations/test_revocation.py`.
