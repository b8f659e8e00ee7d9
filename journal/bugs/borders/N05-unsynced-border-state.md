# N05: a restarted border reported unsynced state as durable

**Found by** an independent tester (a model). A border was killed between `write` and `fdatasync`. Its successor read the tail from the page cache, and a write was confirmed on it.

**Cause.** Nothing synced `border.state` or its directory at the start.

**Fix.** The border syncs both before it reads the file. If that fails, the file counts as an empty disk.

**Cost.** A border whose disk is stalled does not start until the sync returns.

**Test.** `test_restarted_border_syncs_the_state_file_before_it_reads_it`. The reproducer passes.
