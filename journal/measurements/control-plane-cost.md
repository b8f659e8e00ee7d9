# The control plane's cost, and the resync storm

## Problem

At peak traffic, controllers and etcd took 1.6 of the NAT's 10 cores, and 1.0 at 300 hosts. A restart under 3,000
agent processes paused replies for 0.7 s, and a controller was within 2% of its 500 MB.

Figures are single runs unless stated. "Shared" means a load average of 30 to 100 on 32 cores.

## The pause was mostly the simulator

The earlier guess was TLS on the agents' only thread. The report showed no lost probe reply, and a start delay of
2.4 s in the simulator. Its one VM worker was 96% busy waking 3,000 processes while half the machine was idle, so
any disturbance left a backlog of seconds. With cheaper handshakes alone, set-up p99 during the fault stayed at 2.0 s.
With three workers it is 135 ms, and with four workers on their own CPUs 33 ms.

## Handshakes

The machine's OpenSSL configuration prefers P-384, for which OpenSSL 3.0 has no optimized code. In memory, with
warm caches (shared):

| Key exchange | Full: client / server us | Resumed, new ticket | Resumed, no new ticket |
| --- | --- | --- | --- |
| P-384 | 2,570 / 2,520 | 2,230 / 2,780 | 2,150 / 2,430 |
| P-256 | 750 / 720 | 310 / 730 | 220 / 380 |
| X25519 | 560 / 530 | 200 / 560 | 160 / 300 |

blocknat now sets its own order of groups. Resumption was not built: the server decodes the certificate in the ticket
anyway, and a ticket key that survives restarts is a second long-lived secret.

With the three controllers and etcd confined to four CPUs, the first grant took 3.6 s. Handshakes competed with the
store's recovery, agents left their loading controllers after 2 s, and that caused a second storm. Handshake threads
now have low priority, and after a full outage agents wait 8 s. That case was not measured again.

## CPU

The profile is flat: context switches and cache misses, 50 to 100 us per message. Only fewer messages help.

| Change | Effect |
| --- | --- |
| Urgent means "runs out within 0.25 s"; other entries up to 150 ms apart | 34 to 7 entries/s |
| That, with pauses in the session threads, `GOMAXPROCS=2` and one etcd database commit a second | 300 hosts, shared: 0.66 + 0.41 to 0.44 + 0.19 cores; borders' control threads 0.54 to 0.33 |
| `GOMAXPROCS=1` | etcd 0.19 to 0.14 cores, shared |
| Reports ahead of need 750 ms apart | 8,100 to 5,300 reports/s at peak |
| That, with flat hash tables and half the border reports | 30 s into the peak: 0.97 + 0.19 to 0.72 + 0.17 cores |

The old urgency test included the fixed headroom of 12 ports plus 8 per connection, so nearly every light pool was
urgent with 20 ports free. The trend headroom grew from 2-4 s to 3-6 s to cover the spacing, which leased 15% more blocks
in `tenant-storm`. With the full spacing and the peak's rate per VM, none of 4.3 million connections waited for a grant.

Not done: borders gossip in a full mesh five times a second, and every border applies every grant. Together with
the reports, their control threads take 0.3 cores at 600 grants/s and 0.6 to 0.7 at 7,000.

## Grant latency in a storm

The guess was that a storm keeps a commit in flight. With the new urgency it raises the entries only from 41 to 57 a
second, yet on 8-core machines the set-up p99 of waiting connections still went from 10-36 to 21-52 ms. On 32 cores it goes
from 10.9 to 13.4 ms, so most of the effect is competition for cores. Pacing per gateway was therefore not built.

## Memory and restart

| Change | Effect |
| --- | --- |
| A free block takes 2 bytes instead of 16 | With the changes above, 468 to 337 MB |
| etcd snapshots every 100 entries instead of 1,000 | Copying and starting the seed: 0.63-0.83 to 0.27-0.33 s, two concurrent pairs, shared |
| `vfork` instead of `fork` | Starting etcd from a loaded controller: 40 to 6-12 ms. The benchmark also started its own children 0.25 s apart at 10,000 hosts, which had inflated its restart times. |
| Caching an empty fair share | It was 9% of the controller's loop in a restart, with a tenant on every host |
| Undoing a failed takeover instead of copying the state | It was 3% of the loop |
| Loading a checkpoint although the log is untrimmed; flat VM indexes | Not measured alone |

Three alternated runs of `resync.yaml` with three VM workers, on a machine whose virtual CPUs waited for the host about
as long as they ran:

| Commit | First grant, s | Hosts in sync, s | Controller cores | Lost probe replies |
| --- | --- | --- | --- | --- |
| `e6e4598` | 3.5, 5.6, 4.5 | 8.7, 9.9, 6.0 | 2.7 to 3.0 | 126, 0, 0 |
| `65156bc` | 2.9, 2.0, 2.6 | 2.6, 3.3, 3.6 | 1.0 to 1.2 | 1,381, 210, 380 |

The second commit also discards receive queues that stay full, which probably explains its losses.

## Figures before these changes

At `66df478`, and `f20f4f9` for agent processes, on an idle machine:

| Options | Changes/s | p50 ms | p99 ms | Controller + etcd cores | MB |
| --- | --- | --- | --- | --- | --- |
| `--hosts 100 --borders 4 --gateways 10 --leases 5000 --rate 400` | 371 to 410 | 3.8 | 9.0 to 9.2 | 0.6 + 0.9 | 45 |
| `--gateways 60 --leases 100000 --rate 400` | 421 to 431 | 4.8 | 10.1 to 12.4 | 1.2 + 1.0 | 259 |
| `--rate 6000` | 6,000 | 24 | 39 to 70 | 1.2 + 0.4 | 472 |
| `--blocks-per-request 8` | 98,000 to 100,000 | 30 | 47 to 88 | 1.7 + 0.4 | 468 |
| none: one block per request | 98,000 to 100,000 | 58 to 63 | 96 to 186 | 4.9 + 0.5 | 471 |
| `--blocks-per-request 8 --rate 400000` | 369,000 to 382,000 | 56 to 77 | 148 to 195 | 4.1 + 0.8 | 492 |
| `--blocks-per-request 8 --hosts 10000 --leases 2000000 --gateways 1600 --threads 12` | 99,000 to 101,000 | 31 | 47 to 120 | 2.3 + 0.4 | 1,152 |

| Hosts | Case | First grant | All borders in sync | All hosts in sync | Longest reply gap |
| --- | --- | --- | --- | --- | --- |
| 3,000 agent processes | `scenarios/region/resync.yaml` | 1.8 s | 1.3 s | 2.2 s | 733 ms |
| 3,000 agent processes | `scenarios/region/resync-full.yaml` | 1.6 s | 1.5 s | 2.5 s | 688 ms |
| 3,000 synthetic | state unchanged | 1.7 s | 1.4 s | 2.1 s | |
| 3,000 synthetic | full state to every host, 8 empty borders | 2.1 s | 1.5 s | 2.6 s | |
| 10,000 synthetic | state unchanged | 3.9 s | 3.6 s | 5.8 s | |
| 10,000 synthetic | full state to every host, 8 empty borders | 4.8 s | 4.5 s | 8.0 s | |
