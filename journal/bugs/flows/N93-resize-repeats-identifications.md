# N93: a resized table repeats IP identifications

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md), where a server joined the fragments of two datagrams of one VM.

**Cause.** The counter of each destination is in a bucket, and a new table's buckets counted from 0.

**Fix.** A new bucket continues from the highest count of the old ones that it overlaps: at a packet during the move, or when the agent
moves the old bucket. That tree starts from the VM's total instead, which lands at an arbitrary port once the VM has two destinations.

**Limit.** Destinations whose buckets merge share one counter from then on, so all but one of them skip ahead once.

**Cost.** While a table moves, one more bucket lookup for each packet that gets an identification, and one comparison for each pair of overlapping
buckets. The time was not measured.

**Test.** `TableMoveTest.IdentificationsContinueInAResizedTable`.
