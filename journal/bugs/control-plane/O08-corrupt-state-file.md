# O08: a corrupt `store/state` file stopped a controller at every start

**Found by** an independent tester (a model), who zeroed and truncated the file.

**Cause.** The controller refused any file that it could not parse. A missing file had the opposite fault: the intact data
directory was deleted as unused, and `--bootstrap` replaced it with an empty log.

**Fix.** The disk counts as empty, since its promise is lost. The directories stay until a verified log replaces them, and
`--bootstrap` does nothing. A file of a later format version is still refused.

**Rejected.** Taking the promise from the log's epoch would make it an old disk, of which the failure model allows one. A
checksum field would go stale under an earlier release, which copies unknown fields when it rewrites the file.

**Cost.** The controller must rejoin, and counts as one of the failure model's empty disks. Its old directories use disk space until then.

**Test.** `test_log_stays_until_a_controller_with_a_corrupt_state_file_has_rejoined`.
