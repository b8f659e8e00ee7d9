# N150: a restore that had failed ran when a partition ended

**Found by** an independent tester, a model. A controller was cut off less than a second before it got `backup restore`. The command failed, and the other two
continued. When the partition ended, at any later time, they continued from the backup: confirmed writes and all flows were lost.

**Cause.** The controller replaced its log at once, under an epoch that only it had promised. [N123](../control-plane/N123-override-stays-armed.md) ended the request, but that log stayed the freshest.

**Fix.** The log is replaced only once a majority reports the epoch. Any cold start without this controller then has a later one. Otherwise the request fails after 10 s ([N180](N180-restore-on-slow-disks.md)).

**Cost.** The failed request's promise remains, so the controllers do an ordinary cold start when the partition ends. It keeps all writes and flows.

**Limit.** A peer that cannot save its promise reports it anyway, and forgets it in a restart.

**Test.** `test_failed_restore_does_not_run_when_a_partition_ends`. It cannot show the bug in a run that stalls for a second before its request.
