# Grant latency beside another tenant's storm

## Problem

The target is a set-up p99 of 10 ms for connections that wait for a grant. Two delays were added on purpose, to save CPU. Once more than 64 gateways made
urgent requests, every entry was paced, up to 30 ms. With 3,000 hosts, a session thread slept for up to 8 ms before it read a request.

## Options

`control_plane_benchmark --quiet-rate 50`: 200 quiet gateways make 50 urgent requests a second, beside the churn of 600 others.

| Option | Quiet p50 / p99 in ms, 2 cores, `--rate 6000` |
| --- | --- |
| Occasional requesters are unpaced, up to 128 such requests a second in the region | 25 / 40-47 |
| **Occasional requesters wait at most 3 ms** | 6.8-7.3 / 18-36 |

The first failed because the small gateways of a storm look occasional, and used up the allowance. The second has no allowance, so it
spends CPU instead.

Three alternated runs on an idle 32-core machine, with 3,000 hosts and 16 borders. The new version also has a pause of 1 ms.

| Case | Version | Quiet p50 ms | Quiet p99 ms | Cores: borders, controllers, etcd |
| --- | --- | --- | --- | --- |
| `--rate 2` | 0.1.0 | 8.1-8.6 | 39-50 | 0.5, 0.5, 0.3 |
| | new | 5.1-6.0 | 36-55 | 0.6, 0.5, 0.3 |
| `--rate 5000` | 0.1.0 | 22-23 | 40-70 | 0.7, 1.0, 0.2 |
| | new | 6.3-7.2 | 36-37 | 1.2, 1.6, 0.7 |

Those p99 values are a paced entry plus a commit. They have two probable causes. The 10 s of measurement began within the pacer's memory of the initial leasing, when
every gateway was urgent. And the limit was then 3 requests in 1 to 2 s, which a quiet gateway exceeds by chance for about 1% of its requests. It is now 8.
The run was not repeated on an idle machine, so the target is not shown to be met.

## What remains

A grant takes about 5 ms: an etcd transaction, the fsync of all three members (S2), and a round trip to every border. One append is in flight at a time, so
in a storm a request first waits for the current one. That puts p99 near 10 ms before any scheduling delay. Pipelining appends would remove
the wait, but etcd does not order concurrent transactions, so a later one can fail its head compare. It was not built.
