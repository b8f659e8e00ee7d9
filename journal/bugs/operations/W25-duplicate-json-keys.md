# W25: the API kept the last of duplicate JSON keys

**Found by** an independent tester, a model. A body with two `vms` keys and `prune=true` deleted a declared VM.

**Cause.** Boost.JSON merges duplicates before the decoder's own check sees them, and has no option against that.

**Fix.** `check_unique_keys` runs the library's event parser over every request body, and compares the decoded keys.

**Cost.** A second pass over each body, on the worker thread for large ones.

**Test.** `test_duplicate_key_is_rejected`.
