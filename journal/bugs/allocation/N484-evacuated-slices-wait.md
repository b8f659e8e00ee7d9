# N484: slice owners that are evacuated to different hosts wait for the quarantine

**Open.** A lease has one host, so a shared block is taken over only if all of its owners go to one. In a full pool, the others have no port meanwhile.

**Test.** `EvacuationTest.SliceOwnersOnDifferentHostsDoNotWaitForTheQuarantine` expects its last assertion to fail.
