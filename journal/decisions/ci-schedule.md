# A shorter CI

**Problem.** A run took 28 to 33 minutes, a sixth of the working time. Its stages ran in sequence, clang-tidy checked all 672 files each time, each
clone built two old releases, and 25 exclusive tests left most cores idle for 5 minutes.

| Change | Reason |
| --- | --- |
| clang-tidy's passes are cached by the contents of every included file, the flags, the configuration and the version | Preprocessed source was rejected as the key: it drops comments, so a removed `NOLINT` would go unnoticed. ninja's dependency log was rejected because it can be stale. A hit costs 0.4 s. |
| Lint, the sanitizer build, the fuzzers and the models run on other CPUs beside the exclusive tests | They take no routing lock. Unit tests do, so they follow. |
| `--dist loadgroup`, with the groups derived from fixture scopes | A shared cluster starts once, and no worker begins with 39 consecutive tests. |
| One old release, cached outside the clone | See [the oldest live release](oldest-live-release.md). |

Not done: more cluster workers, because the recorded failures under load are waits for the routing lock; and an order by recorded durations, which would make
each run's order depend on the last.

**Tests that could not fail.** A known race passed whether or not it occurred; it now fails the run unless it occurs in ten attempts. The audit subtracted
stalls without a bound; a run that is stalled for over a quarter of its time is now inconclusive, which fails. Without root, CI skipped every cluster test; it now
refuses to run.

**Measured,** once, on 32 cores, with half of clang-tidy's results cached and other load during the first 7 minutes:

| Stage | Seconds |
| --- | --- |
| Build | 44 |
| Exclusive tests | 327 |
| Beside them: sanitizer build, lint, fuzzers, models | 148, 296, 65, 116 |
| Unit tests | 85 |
| Process tests | 859, until a hung test was ended |

The target of 18 minutes is missed. The exclusive and the process tests alone take that long, and they cannot overlap.

**The systemd tests are a separate stage.** In that run, all four CPUs of the emulated Linux 6.1 locked up as the agent started, after several runs that had passed. The
suspect is QEMU 7.2's multi-threaded emulation of the kernel's code patching for tracepoints. That is not confirmed, and a fault of the agent is not excluded. Try `-smp 1` first.

**One test had a race of its own.** It paused an idle agent for 1.5 s and expected a stall, which counts from the agent's next deadline, up to 1 s later. It now pauses for 3 s.

## Twelve workers

Migration, vhost-user and overload added about 25 minutes of serial cluster tests, which eight workers would have needed 17 minutes for (extrapolated). With twelve, the
process tests took 632 s and the whole run 1,267 s, once, with other load during the first half. No test failed for the routing lock.

Two tests had races of their own. One sent a datagram before a restarted agent had attached its VM. The other deleted a device whose name the development
cluster manages, and the cluster created it again. The first guess, that the cluster does so only when it first sees the VM, was wrong: it retries for as long as its
own attempt has failed. The test now uses a name that the cluster leaves alone.

A precompiled header was considered, since compilation limited the work. In 16 random files the front end took 58% of the time. It was not tried, because
its absolute paths would probably cost the compiler cache its hits across checkouts.
