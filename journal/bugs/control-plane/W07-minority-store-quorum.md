# W07: two of five controllers acted as a store quorum

**Found by** an independent tester (a model). Three of five controllers had cold started. Two of them were then cut off
with a border, and kept renewing its permit while the other three fenced it. Replies reached another tenant's VM.

**Cause.** A successful etcd request counted as proof that the epoch was current. etcd's quorum is a majority of the
members that have joined, which need not intersect the majority that starts the next epoch. Three controllers reach that
state too: a seed is alone until its first learner votes, and a joiner can remove a member that was just promoted.

**Fix.** Each read and append runs a `MajorityCheck`: the members of a majority of the declared controllers must answer a
status call in the same epoch. A cold start counts only controllers whose members have stopped, so the two intersect. The
calls go to etcd, so they also work beside controllers of earlier releases.

**Rejected.**

- Allowing reads once a majority has joined: three voters of five are such a majority (`WEAK_ONCE_ESTABLISHED`).
- Counting etcd's members, or padding them with absent voters: membership changes have no compare-and-swap, so two joiners
  can still shrink the cluster.
- A token in the recovery status: earlier releases would not repeat it, and the first upgraded controller could not read.

**Cost.** One status call to each other member per request, concurrent with it. After a cold start, the controllers load
the log only once a majority has joined.

**Left.** With three voters of five, an unpublished entry can be on only two disks and on the borders. If those two
controllers then fail, the cold start waits for one of them.

**Tests.** `test_store_majority.py`, `models/store_quorum.pml`, and the simulation's `isolate_store_quorum` with its mutant
`store_majority`.
