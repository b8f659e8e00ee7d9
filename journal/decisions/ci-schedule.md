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
