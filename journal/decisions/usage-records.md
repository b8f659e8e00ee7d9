# Usage records (N247)

## Problem

Each controller summed the differences between the VM counters that it happened to decode, in memory. Traffic was lost before the first
scrape, during an outage of the controllers, and with a VM that an agent forgot. The runbook's billing query gave 86 of 400 MiB.

The target is 10,000 hosts with 60 of 2,500 gateways each. That is 600,000 changing counters, 2,000 reports a second, and 5.4 million
gateway-hours in 90 days.

## Options

| Option | Outcome |
| --- | --- |
| Totals in the replicated log | Not built. Exactly-once needs each host's last values in the state: 600,000 entries in every checkpoint and border snapshot, on the main thread. A restore would also take usage back. |
| Numbered increments, and a watermark per host | Not built. Two replicas whose watermarks differ both ways cannot be merged, so an empty disk needs a snapshot transfer of its own. |
| Each agent delivers to every controller | Not built. A controller with an empty disk still needs its peers, and a host must outlive every outage. |
| Keep each host's hours for 90 days | Not built: 62 GB on each controller, extrapolated from 29 MB an hour. |
| Cumulative periods that merge by maximum, summarized after two hours | Chosen. [The protocol](../../src/usage/README.md) has one mechanism for reports, replication and repair. |

Periods carry names and not UIDs. That triples their size, but a deleted gateway needs no lookup, and a restore that reuses a UID cannot
bill another tenant.

SQLite holds the records, with one transaction open between commits. Its page cache then combines a period's updates, and a commit's
interval grows from 0.5 to 30 s with the changed bytes, because etcd shares the disk. Reports go from the session threads to the usage
thread. Peers pull over the agents' port for the same reason: the API and the peer sessions run on the main thread.

## Measurements

`usage_benchmark`, one run on a loaded machine, at the target size:

| Work | Measured |
| --- | --- |
| One report of every host (5 s of reports, 29 MB), and a commit | 1.5 s of CPU on the usage thread. The peers' copies come on top. |
| One tenant's 30 days | 3.7 ms |
| A summarized hour on disk | 388 KB, which extrapolates to 840 MB in 90 days |

## What stays inexact

- A power loss costs up to 5 s plus one write. If the agent was already dead, it costs what the kernel forwarded since then, because nothing
  else can write to the disk. A reboot on the fast path cannot be told from that, so its hour is marked incomplete.
- Traffic that the kernel forwards across the end of an hour while no agent runs is counted, in the earlier hour. All of those hours are
  marked incomplete.
- A host that is destroyed loses what it had not reported. In a large region, so does one whose last 30 s were only in the memory of
  controllers that all crash too.

## Limits on a host (N344)

A reviewer, a model, found that a host could store any number of periods for any hour up to the year 9983. Future hours were never
summarized or expired, and a period with an expired hour, as from a clock at 1970, was confirmed and dropped without a log line.

| Option for a wrong hour | Outcome |
| --- | --- |
| Neither store nor confirm it | Not built. The counts never reach a bill, and such periods fill the agent's reports. |
| The controller stores it in the current hour | Not built. Two controllers can choose different hours, and count it twice. |
| The receipt rejects it, and the agent moves it to the current hour | Chosen. One node decides, and the period keeps its ID. |

A host may have 4,096 periods in an hour, which takes more than one agent restart or first VM per second. The cost is one more index
lookup for each reported period. Pulls have no limit, so that replicas converge. What remains:

- The limit applies to the number of periods. Their names and counts are trusted, and only the message size limits their gateways.
- A clock that is slow by less than 90 days, or fast by one hour, puts its traffic in the wrong hour until the first receipt.
- A final period between 2026 and the oldest stored hour is dropped and counted. It may be from a slow clock during an outage of the
  controllers, but it cannot be told from one that was counted before its host was switched off.
- A moved period is counted twice if the host loses power before its next write and returns in a later hour, or if a controller with
  the same wrong clock had stored it and not replicated it yet.

## Prometheus

`increase()` omits a series' first value and takes any decrease for a reset, which with a lifetime total would bill everything again. The
counters are therefore exported only from committed data, after a controller has caught up, and the recipe subtracts maxima.

A live migration must give the destination's ledger the moved counters as already counted, as `restart_counting` does after an upgrade.
