# Deterministic simulation

**Problem.** The Spin models check rules, not code, and real processes reach few interleavings.

## Choices

- **The store.** A fake that is simply linearizable would leave S2 and S3 untested against the real
  borders and leader. The simulation runs the real `RecoveryCore` on a model of a Raft group in which
  an entry commits on a bare majority, and may stay uncommitted on a minority. The head compare is
  part of that model; the real transaction is tested against etcd in `tests/store`.
- **Removing safeguards.** Run-time switches would put test branches into production code. The test
  instead compiles an edited copy of one source file and links it ahead of the library.
- **Fault mix.** Each seed enables about 40% of the fault kinds. Two kinds are choreographed, with
  random timing: the reassignment race, and a border that restarts from a stale peer during a fence.

A seed takes about 50 ms of one core and 53,000 steps.

## Wrong guess: what the endpoints see is enough

The first invariants judged only delivered packets. Blocks and ports are drawn at random, so a
missing safeguard seldom led to a collision.

| Removed | Failing seeds of 500, endpoint checks only | First failing seed with the block-level checks |
| --- | --- | --- |
| Lease check | 0 to 1 | 5 (`fenced_packet`) |
| Quarantine | 3 | 5 (`early_grant`) |
| Second round | 36 (a border table check from the start) | 13 |
| Head compare | 70 (a revision check from the start) | 10 |
| Reuse delay | about 450 | 6 |

## What it found

The first 4,000 seeds had 215 failures.

| Symptom | Cause | Outcome |
| --- | --- | --- |
| No leader; most failures | The injector emptied a controller's disk and a border's disk and then stopped both tiers. Neither S3 nor S9 has a quorum then. | By design. The simulation states the exact condition, forces a cold start as an operator would, and requires recovery. |
| No leader, with every border disk intact | A border that waited for a revision from an agent's probe reported "not caught up", so its epoch promise did not count, and the controllers that had the revision could not start. | A real deadlock. The border now only delays forwarding. |
| A border never forwards again | Deleting and declaring both of two borders left the membership stuck. | Fixed in the membership planner. |
| A moved VM cannot connect | First guess: long flows pin a full pool. The traces showed a mostly free pool. | Disappeared with the next row's fix; not bisected. |
| Abort during a live handover | A queued first packet was refused before its VM's device was attached. | Replayed packets wait for the attachment. |
| An old manifest wins | The simulated orchestrator sent no precondition through a controller that was not ready. | A bug in the simulation. |
| A healthy host is revoked; 1 of 100,000 seeds | The host had lost its controller and knew only one border, which had just restarted. That held the brake, but removing that border from the membership released it at once. | A membership change restarts the host timeout. |
| A border forwards a fenced lease; 1 of 100,000 | One of two borders was removed while cut off, and the fence command skipped it. It restarted with its stale disk, the other with an old disk, and the two formed a quorum. | The fence command never skips more than a third. An operator still may, and must erase that disk. |
| A host never gets a block again; 1 of 100,000 | Every border was declared again at its old endpoint while the agent considered them silent. The agent compared only endpoints, missed that they were healthy, and kept its hold timers stopped. | It compares IDs too. |

Each fix changes the random draws, so the same 100,000 seeds become partly new runs. The last two
rows appeared only in the run after the fix above them.

The regression test for the last row failed with the fix in place, which exposed one more fault: the
time until an outage of all borders was detected was credited to the hold clock, but the pause that
followed used the credit up. Holds ended about a second early after such an outage.

## Seeds above 100,000

- **180884, fixed.** A block that was released while a handover was imported was not reported, and an
  inherited denial was never cleared, so the host refused every connection.
- **223574, fixed.** An entry was revealed when it was durable on two controllers and on one of two
  borders. One of those controllers stayed down, the other returned with an old disk, and the border
  returned with an empty one. That border caught up from its stale peer and then counted toward the
  cold start, which lost the entry. S4 detected the loss. "Empty disks do not count" must therefore
  hold until a quorum of the store, not a peer, has confirmed the border's state. That flag is now in
  the state file and the report. The cost is availability: forced cold starts rose from 5% to 9% of the
  seeds. `models/store_recovery.pml` has no empty border disks, which is why it missed this.

With those fixes, 5 of seeds 1 to 300,000 failed, all above 100,000:

- **216919, fixed.** The simulated host reported the end of one session after it had opened the next.
- **115138 and 257787, a fault of the checker.** The host was cut off for longer than `host_timeout` and
  was rightly revoked, but a second partition delayed the fence beyond the checker's fixed allowance. The
  checker now judges a revocation when the leader proposes it, and exempts only the flows on those leases.
  That is stricter: before, any pause or partition of a host exempted all of its earlier flows.
- **116916 and 149759, a fault of the product.** We first blamed the checker for not forcing a cold start
  when a border is ahead of every surviving log. But how did it get ahead? A seed commits the uncommitted end
  of its log as a cluster of one, and its controller published that entry before anyone had joined. One
  empty disk then blocked every cold start. Borders now get nothing until the epoch has appended an entry.

## Stricter checks, and 438,000 more seeds

The simulation now derives each border's "unconfirmed" state from the faults and messages, and requires the
border's reports to agree. A quarter of the seeds end with several old disks at once: all borders and a
minority of the controllers beside a running quorum, or all controllers but one in a cold start.
[store-recovery.md](store-recovery.md#empty-border-disks) has the rules that changed meanwhile. Ten seeds failed:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1 | A relayed heartbeat was lost but the host's request arrived. The leader granted 45 blocks and revoked them in the next entry. | A forwarded request counts as hearing the host. |
| 1 | The only border that a host knew was removed and paused, and its controller was cut off. The agent needs 3 s to notice, and `host_timeout` was 2 s. | No revocation for 6 s after a membership change. |
| 5 | New: a stale leader whose own member was seeding sent its fence token instead of the cold start's. | The cold start's token wins, and its answers are remembered. |
| 3 | New: borders waited for a head that a controller announced but, after the fix for 116916, would not send. | Such a controller announces no head. |

Eight of the ten came from that hour's own fixes, and 3,000 local seeds had passed. Changes to these rules
need the large run.

The old-disk phase did not find one fault that reading did: old border disks formed a quorum after 300 ms even
while a controller announced a newer head. Simulated catch-up is faster than that; a region's snapshot is not.

One old disk may now coincide with empty ones. In about 0.2% of the seeds, that erases a revealed commit from
every controller. The cold start then waits, the simulation forces it, and all packet invariants must still hold.
Recovering such an entry from a border was not built: a border keeps no VMs in its snapshot.

A review found that this acceptance read only the product's logs, so a product fault that dropped a commit would have
been excused. It now requires that injected disk faults took the entry from a majority of the controllers.

Seed 46221 then revoked a healthy host: its controller was paused, and a partition swallowed the two liveness reports
that named it. Such a report lists only the hosts heard since the previous one, so it is an event and not a level. The
brake now holds until every running border has reported for 1 s without a gap.
