# Partial updates

## Problem

An orchestrator that added an address with `PUT` erased the operator's port 25 rule and `flow_log`, and no output said so.

## PATCH

| Option | Result |
| --- | --- |
| The leader merges the patch | Rejected. It never retries, but needs a log command, a feature bit, and the JSON codec in the state machine. |
| The CLI reads and writes | Rejected. Every other client would have to repeat that. |
| The API's controller reads, merges, and writes with preconditions | Chosen. |

The read is the client's own `GET`, and the write is a `PUT`, so roles and new keys need no code here. The attempts share the
request's ID, so a client's retry does not undo a later write. Of N concurrent patches of one resource, one wins each round.

- Settings that were never changed have generation 0, which means "no precondition". A reserved value stands for it.
- RFC 7396 ignores a null for an absent key. A misspelled key would then leave the intended one in force, so it is an error.

## A tenant's prune

A field `prune_tenant` in the request was rejected: a leader of an earlier release would ignore it, and prune the region. The API's
controller lists the deletions instead, each with its generation.

## Reset keys

The CLI fills in defaults before it sends a manifest, so only it knows which keys were omitted. The response to a write now has
each update's `fields`, from the controller's state before the commit, and the CLI marks those that the manifest lacks.

## Time

With three controllers on 3 CPUs of a busy machine, the medians of three runs of 30 writes of one gateway were 9.8, 7.6 and 8.7 ms for `PUT`,
and 7.6, 8.5 and 8.4 ms for `PATCH`. The last of 50 concurrent patches of it finished after 556, 488 and 679 ms.
