# N98: a reused machine's data directory replaced the running cluster's state

**Found by** an independent tester, a model. A controller of another cluster joined as a replacement, with its `/etc/blocknat` erased as `join` had asked.
Its log had the higher epoch, so the two healthy controllers cold started from it and deleted their own. A reused border raised a permanent `HistoryLost`.

**Cause.** Only `ca.crt` names a node's cluster, and `join` ignored the data directory.

**Fix.** `join` refuses a daemon role whose data directory holds state, unless a matching `ca.crt` is in place. An operator who knows that the data is this
cluster's copies that file from another node. Comparing the controllers' addresses instead would miss a new installation on the same machines.

**Cost and limits.** A node that lost its credentials, or that a rotation left out, needs that copy before it joins. Credentials that are copied by hand
beside foreign data are not detected, since the data has no cluster ID.

**Test.** `test_join_refuses_data_of_an_unknown_cluster`. The tester's script passes for a controller; for a border it now stops at the refused join.
