# Packet and byte counts in the flow log

## Problem

The flow log said who reached whom, but not how much. A flow's 64-byte record is full, three packet paths share it without locks, the tables of 0.2.0 are adopted in place,
and a gateway without a flow log should pay nothing.

## Options

Only the chosen one was built.

| Option | Result |
| --- | --- |
| A larger record | Every gateway pays a second cache line, and the tables and migration records need conversions. |
| Counters beside the table, by slot, logged with the flow's end | A packet is counted after it has committed its record, so it races with the record's move and with the end event. A long flow shows nothing for days. Migration must carry the counters. |
| Counting inside `track_packet` | A packet that the kernel leaves to the agent is tracked twice, and one above a bandwidth limit would count. |
| **Each path sums by key where it updates the VM's counters, and the agent logs the increments** | No table or migration format changes. Each host logs what it translated, so sums are exact through a move. Readers must add up events. |

The kernel adds to one of two hash maps, which the agent swaps every 100 ms. Deleting from a map in use would lose the additions that race with it. A CPU that stalls for over 50 ms
between its lookup and its addition can still lose that one packet. The threads of `blocknat-vhost` sum for 10 ms, and add to the same maps with one system call for each flow.
The agent sums for another 5 s. Its sums take at most half of the log's queue, so they never displace a `created` event.

Counts can arrive after their VM's removal, so the agent remembers the names. They are empty only if the VM was removed within about 200 ms of its first packet after a reload or a migration.

A gateway without a flow log pays one branch, on a cache line that each path reads anyway. Each agent has 2 MiB of empty hash buckets.

## Measurements

On a machine with a load average near 100, in a dev cluster with one host:

- A guest's `sendto` through the kernel path, which includes the border and the server, took 11.7, 12.7 and 12.4 µs without a flow log, and 12.5, 12.8 and 11.8 µs with one.
  The noise exceeds the cost. The other paths' cost was not measured.
- With 100,000 flows and a reload, the sums equalled the VM's counters in all ten runs, on the kernel's path and in user space.
- The first version formatted the waiting sums at a reload, which paused that agent for 389 and 594 ms. They now pass to the successor as bytes: 85 to 101 ms in six runs, and 394 and 3,570 ms in two others,
  whose cause was not found ([N698](../bugs/agent/N698-long-reload-with-a-flow-log.md)).

Counting after the VM's counters added 8 bytes to the stack of `forward_inbound`, beyond the limit of Linux 6.1. Counting before them adds none.

## Shipping

rsyslog's `imfile` and RELP over TLS, with a disk queue. The first test stopped the store and then the sender, and lost a line: `omrelp` counts a line as sent once it is
written to the socket, and keeps the unacknowledged ones only in memory. The manual states that limit.
