# The API and manifests

## Problem

One path has to take 200 single changes a second and a file of 60,000 VMs in under 5 s. It must name the
line of any error and change nothing then, and it shares a thread with grants and heartbeats.

## Decisions

- YAML and JSON become one tree, so there is one decoder. The CLI decodes locally for line numbers. An
  error that only the server can find names its resource, which the CLI maps back to a line.
- The planner stages changes over the current tables, so a single change does not copy the region.
- A batch is one log entry. Splitting a large file would shorten the leader's pause, but a failure could
  then leave half of it applied. The cost is real: on a machine at twice its capacity, 60,000 VMs paused
  the leader past its 500 ms timeout and it was replaced. On a quiet machine that happened in none of 15
  such applies. The client retries, which is safe because writes are idempotent.
- That failure exposed a client bug: its retry window began before the first attempt, so a slow failure
  was never retried.
- The flows that a change would cut are counted by asking the affected agents. Periodic reports would be
  seconds old and do not count by address.
- That count came from the receiving controller's plan. A lagging follower could fail to plan, or plan a
  creation where the leader removed an address, and the confirmation was skipped. A read barrier before each
  preview would add a round trip to every VM creation. Instead the request carries a digest of the attachments
  and addresses that the preview ends. The leader rejects a plan that ends others, and the follower, which has
  caught up by the time it delivers that answer, previews again, three times at most.

## Speed

| Change | Before | After |
| --- | --- | --- |
| libyaml instead of yaml-cpp's parser: CPU to read 60,000 VMs, shared machine | 1.2-1.7 s | 0.3-0.5 s |
| The whole `apply --wait`, quiet machine, with controller changes in between too | 4.3-5.4 s | 2.9-3.4 s |
| Table output built page by page: `get leases`, same two commits | 2.0 s | 1.4-1.7 s |
| A checkpoint encodes the VMs without copying them: CPU, shared machine | 54 ms | 35 ms |

The first benchmark gave a p99 of 57 and 96 ms from a VM's creation to its first flow. We blamed the Python
client, which opened TLS connections inside its samples. With that fixed, three runs gave 86, 44 and 29 ms
against a target of 50, each with a worst case over 100 ms. A checkpoint is due about once per run, and after
a VM change it encodes every VM on the controller's thread, so that is the suspected cause. The last row
above shortens it; no idle machine was available afterwards. On 16 cores of a loaded machine the p99 was
151-226 ms and the median 46-54 ms, with the client and the controllers near a full core each and fsync at 0.5 ms.
That suggests CPU queueing, but the old commit was not run alternately, so a regression is not ruled out. That
comparison, and encoding checkpoints on another thread, are the next steps.

Three later changes were measured only on that loaded machine:

| Change | Before | After |
| --- | --- | --- |
| A block YAML writer instead of `YAML::Emitter` and a regular expression: `get vms -o yaml` | 5.7 s | 0.89-1.06 s |
| The CLI checks a backup's checksum and leaves decoding to the controller: `backup restore` | 1.2 s | 0.51-0.89 s |
| Pages are parsed into an arena and formatted while the next is fetched: `get leases` | 1.4-1.7 s (idle) | 1.1-1.5 s |

Listing every lease then still missed the one-second target. A page's token was in its body, so the 49 pages
were encoded, sent and parsed in turn.

### Second round

- The token is also a header. The CLI fetches the next page at once, and up to four threads parse and format.
  Strings that need no escape bypass Boost.JSON's serializer. VM pages shrank from 10,000 to 2,000 items,
  because each one blocks the controller's loop.
- The planner spent a quarter of its time in `memcmp`, below `std::map` lookups by name. The tables got a hash
  index. The longest `plan_apply` on the leader fell from 274-391 ms to 127-177 ms (profiles of a loaded machine).
- A request that only creates resources skips the preview, which had planned it twice. The leader still compares
  the digest of the cuts, so a lagging follower's wrong guess costs one retry.

Commits 21c4869 (the earlier idle figures) and 1072621 ran alternately, three times each, on an idle machine.
Other controller changes lie between them, so the gains are not those of single changes.

| | 21c4869 | 1072621 |
| --- | --- | --- |
| `get leases` | 1.57-1.88 s | 0.54-0.60 s |
| `get leases -o json` | 2.07-2.59 s | 0.67-0.71 s |
| `get vms -o json` | 0.86-1.03 s | 0.32-0.44 s |
| `apply --wait`, 60,192 new VMs | 4.17, 3.07, 2.89 s | 2.72, 2.85, 2.94 s |
| VM creation p99 | 83, 43, 34 ms | 43, 39, 46 ms |
| VM creation p50 | 21, 17, 13 ms | 22, 22, 22 ms |

The first run of 21c4869 waited 47 s for its host's CPUs, and the others under 3 s. That run alone reproduces the
"regression" of 4.2 s and 85 ms, on the old commit: it was CPU queueing. The apply gained less than its profile
suggested; most of it is each controller applying the entry to its head state and then to its revealed state. The
median of a creation did rise. The suspect is the 8 to 10 ms for which controllers now batch agents' reports.

## Two late diagnoses

- **An `apply` took 10 s.** The CLI's first controller was cut off from the others, and held the command for its
  whole timeout in the hope of a leader. An isolated controller now answers 503 after the 0.7 s that it needs to
  notice, and the CLI tries the next.
- **`test_doctor_names_what_is_wrong` failed once under load.** Its output was not kept. `doctor` required every
  host's lease digest to be current at one instant, and the test's first call can race with the grant of a floor.
  A new test that changes floors meanwhile failed in 2 s in that way. In a busy region `doctor` would nearly always
  have failed. It now reports only hosts that make no progress.

## The dashboard's blind spot

The test that runs every dashboard query against Prometheus only checks for data. When the kernel fast path
became the default, the border's own byte counters excluded most traffic and that test still passed. The
drain test caught it, because it first asserts that the border carries packets.
