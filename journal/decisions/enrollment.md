# Enrollment, revocation and controller replacement

## Problem

Nodes need certificates for keys that never leave them, and an operator must be able to revoke one or
replace a controller. The moments at which this matters most have no store quorum: the second controller
joins before there is a store, and two of three controllers may be lost.

## Where revocations and controller addresses live

| Option | Verdict |
| --- | --- |
| In the replicated log | Unwritable exactly when a replacement is needed, and a restore would undo revocations. |
| X.509 revocation lists | Need a record of every serial number issued, and have validity times, which wrong clocks break. |
| A generation per role and name, merged by maximum | Chosen. No quorum, no clock, and one record covers renewals and unused tokens. |

A controller merges its peers' copies before it advances a generation; otherwise a stale one would
"revoke" up to a generation that is already current.

## Distribution

Agents poll every 5 minutes, because a poll is a TLS handshake and there are 3,000 of them. The first
version had only that. Writing the test that replaces two controllers and then kills the third showed that
agents would know no live address for up to 5 minutes, and could then never learn one. Sessions now carry
a five-byte notice when the count of replacements changes, which triggers a poll within a second.

## Tokens

A token is an HMAC over one role, name, generation and expiry, plus the CA certificate and the addresses.
It is about 1,200 characters, but `join` never makes an unverified connection. Single use would need the
store, so a token is reusable until it expires.

## Restore

Restore and forced cold start are API calls to a running controller. The first version saved the override
on disk. On review, a controller that crashed just then and returned alone much later would have forced
its stale log on the cluster. The override now ends with the process, a restored log carries its own
forced mark, and a controller that hears no majority refuses the request.

## Not built

CA rotation, and changing the number of controllers.
