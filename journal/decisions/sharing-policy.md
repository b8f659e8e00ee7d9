# Sharing a gateway's pool

## Problem

A crawler should get most of an idle pool, and a light VM that starts later should not be refused. Blocks
come back only after `reuse_delay`, so whatever the light VM needs in its first minute must be kept free.

## Policies

Real clusters, `bench/ports/compare.py`, one run each. Refused connections of the light VMs; neighbours
inside their floors were never refused. The machine was shared, so set-up p99 (of the one-crawler case)
mostly shows its load. A grant is one response, with any number of blocks.

| Policy | Commit | 1 crawler | 10 at once | 10 in turn | Crawler's connections/s | Utilization | Grants/s | Set-up p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Static split, 320 ports per VM | by settings | 0% | not run | not run | 13 | 17% | 6.4 | 10.5 ms |
| Threshold: excess below 8 times the free blocks | 710610a | 0% | not run | 63.3% | 1,777 | 87% | 5.3 | 19.5 ms |
| Max-min shares, reserve for light hosts | ed783c1 | 0% | 1.21% | 4.55% | 1,627 | 85% | 13.5 | 19.5 ms |
| **Max-min shares, reserve for light VMs** | f02d81c and later | 0% | 0% | 0% | 1,624 | 85% | 2.6 | 12.4 ms |

- The static split refuses 98.7% of the crawler's connections even at 1x.
- The threshold only denies. Each new crawler takes 8/9 of what is left, so the third empties the pool, and
  the first keeps its blocks by reusing them.
- Max-min shares cost a lone crawler 9%. They are computed from the lease map alone, so followers reach the
  same verdict without knowing any demand: a host below the share borrows from the reserve, which lowers the
  share and recalls that much from the largest holders.
- Wrong guess: that a local reserve of 1/16 would cover light VMs on a crawler's host. With ten crawlers it is
  550 ports, and a few light VMs need more. The agent now marks the demand of light VMs, which may exceed the
  host's share.
- The last row's lower grant rate comes from later batching in the leader, not from the policy.

## Block size

One crawler at 10x, eleven clusters at a time on a dedicated machine, disks in memory.

| `block_size` | Light VMs refused | Crawler refused | Utilization | Peak leases | Grants/s | Set-up p99 | Ports kept 120 s after a burst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 0% | 66.3% | 86% | 7,388 | 3.0 | 12.9 ms | 3,744 |
| 32 | 0% | 66.3% | 86% | 3,707 | 3.0 | 12.9 ms | not run |
| 64 | 0% | 66.4% | 85% | 1,869 | 2.6 | 12.4 ms | 10,432 |
| 128 | 0% | 66.5% | 85% | 949 | 2.0 | 12.0 ms | not run |
| 256 | 0% | 66.8% | 84% | 490 | 1.6 | 12.8 ms | 19,456 |

Multi-block grants make the size nearly irrelevant to a crawler. It trades ports kept by long flows against
the size of the lease map and the bits of port randomness. 64 stays the default, and equals the floor.

## A corrected figure

The crawler table once gave 83% refused for one 50x crawler on one destination. A rerun gave 93%, which is what
the pool's limit of about 1,640 connections/s implies at 25,000/s. The other 11 cells were unchanged.
