# Scaling the control plane

## Problem

Targets: 3,000 hosts, 500,000 leases, 100,000 lease changes/s, recovery in 2 to 3 s, 500 MB.
`control_plane_benchmark` runs real controllers, etcd and 16 borders under synthetic agent sessions.
"Shared" figures come from single runs at a load average of 20 to 70 on 32 cores, so only large
differences mean anything. "Quiet" figures come from an otherwise idle machine.

## Throughput at one block per request (50,000 requests/s offered)

| Version | Changes/s | Grant p50 | Machine |
| --- | --- | --- | --- |
| All sessions on the controller's loop | 1,300 to 60,000, leadership flapping | 0.6 to 7.6 s | shared |
| Agents on their own port and threads; repeated reports coalesced | 19,000 to 107,000 | 18 ms to 4.2 s | shared |
| Shorter loop iterations alone | 14,000 to 152,000 | 0.8 to 5.6 s | shared |
| Limit on a follower's unacknowledged requests | 98,000 to 100,000 | 58 to 63 ms | quiet |

Asio moves one TLS record per session and loop iteration. With a thousand ready agents per iteration,
heartbeats between controllers starved. The second collapse was in the peer session: agents repeat unmet
requests, followers forwarded every repeat, and the leader spent its time on duplicates that were
seconds old. Shorter iterations were a wrong guess at that. The fix keeps the backlog where a repeat can
replace its original. The last row also changed machines, so its gain is not isolated.

One writer is enough: with 8 blocks per request it sustained 370,000 changes/s, eight times the region's
worst case, so there is no sharding.

## The cost of an entry

At peak traffic the control plane took 3.3 cores for a few thousand grants/s, because some request was
always urgent and entries followed back to back. An entry costs about 5 ms of CPU in etcd and 5 ms on 16
borders, whatever its size. A global token bucket for urgent entries would let one tenant's storm use up
the tokens, so the interval depends on how many gateways are asking. Alone, that took etcd from 1.5
cores (5,000 changes/s, shared) to 0.35 (6,000 changes/s, shared and quiet), and the controllers from
1.9 to 1.2. It raised the median grant from 8 to 24 ms at that load. What remains is flat: 37% kernel,
16% TLS, no function of ours above 2%.

## Memory (peak of one controller, shared)

| Change | MB |
| --- | --- |
| glibc malloc | 682 |
| jemalloc, and freeing the head state before copying it | 596 |
| Lease history rotates from the live state instead of replaying into a third copy | 474 |

## Restart

- A snapshot ordered by address scanned 3.6 million blocks for 500,000 leases. It is now written from
  the index by host with fixed-width fields, and the encoded resources are cached. That made checkpoints
  cheap enough to take four times as often, which shortens the replay. Not measured separately.
- The storm is mostly TLS: libcrypto took a quarter of all samples in a run with two restarts.
- One handshake thread per listener was too few. On a starved machine the queue exceeded the clients'
  2 s timeout, and the hosts had not resynchronized after 20 s. The client's timeout now doubles.
- With 3,000 agent processes on the controllers' machine, replies pause for about 0.7 s in a restart, where
  the target is none. Halving the controllers' handshake threads was a wrong guess at that (756 to 733 ms).
  A profile with 300 agents shows 1.3 ms of OpenSSL time per agent when its session is lost and 4.3 ms when it
  reconnects, which is 17 core-seconds for 3,000. Not tried: session resumption, or giving the borders and the
  simulator cores of their own.

control-plane-cost.md continues this, and has the real cause of that pause.
