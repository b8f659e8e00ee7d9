# The agent's user-space packet path

All figures are from a shared, oversubscribed 32-core machine; trust only the ratios.

## Offloads end at the port

A tunnel datagram must fit the underlay, so a 64 KiB TCP packet has to be segmented in the agent
anyway. The port does it on reception and merges segments on transmission, so the cores see only
ordinary packets and the border's TUN uses the same code. The cost is a copy and a checksum pass,
about 10% of the agent's time in a TCP stream. Segments are verified before merging, because the
receiver trusts a merged packet's checksum.

Uploads first ran at 1.0–1.3 Gbit/s against 6 for downloads, with the agent not saturated. The first
guesses, reordering and the congestion window, were wrong: the border wrote to its TUN once per
datagram, so nothing merged, and the server acknowledged every 2.6 segments. Batching there alone
gave 3.6–4.6 Gbit/s.

## Workers send, and do not translate

Sharding the translator would split each host's blocks, floors and holds between threads, for work
that is 2% of the profile. Workers instead make only the send calls. A batch below 8 packets is sent
inline if its worker is idle, so light traffic pays no wake-up.

With four workers, small packets to four VMs went from 82k–112k to 152k–261k a second for about
twice the CPU. One TCP stream and small outbound packets did not gain beyond the noise, and used more
CPU. A single destination has a single worker, to keep order, and reception stays on one thread.
Workers are therefore off by default.

## Moderation of the stand-in link

Without it, a process of 500 hosts wakes for every datagram. At 75,000 connections/s from four VM
workers, alternating three times:

| `--batch-interval` | Agent CPU seconds in 5 s | Set-up p50, ms |
| --- | --- | --- |
| 0 | 3.97, 3.41, 3.62 | 1.7, 2.4, 3.5 |
| 250 µs | 3.04, 3.23, 2.86 | 2.9, 3.3, 3.4 |
| 750 µs | 2.48, 3.14, 2.45 | 3.8, 4.6, 4.5 |

With the simulator's default worker count, 250 µs gained only 1–4%, less than expected: the senders
already pace themselves. 750 µs leaves no room below 5 ms. The wait applies only above one datagram
per interval, so a process with one host never pays for it.

The lookup of a packet's port took 8.4% of that process, mostly one cache miss per packet. The
lookups now run in a loop of their own so that the misses overlap; that gain was not measured alone.

## The gateway's MAC address

With the interface's own MAC address as the next hop, a host with forwarding enabled would also route
the VM's packets, untranslated. With one constant address, several agent ports on a bridge would
compete for it. An address derived from the VM's IP address has neither problem, and survives restarts.

## Tuning the path

For small packets, 94-96% of the daemons' time is inside system calls, and 44% in `udp_sendmsg` alone,
which includes the veth, the bridge and the receiver's IP stack. Reading from a device is about 6%. The
prototype that cost 1,000-1,600 ns with a TAP and io_uring had no tunnel socket to pay for. In a TCP
stream, user space is about 20%; the rest is kernel copies, wake-ups and the endpoints' TCP, which a
veth runs on the writer's core.

Three alternating runs each, on a machine with a load average of 40 to 280:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| TUN write of 76 bytes, `writev` to io_uring in batches of 64, ns | 1,632, 1,612, 1,521 | 1,636, 1,596, 1,436 | No |
| The same, `writev` to `write` | 1,632, 1,612, 1,521 | 1,404, 1,437, 1,143 | Yes |
| That `write` in the agent, hypervisor ns per packet | 9,898, 6,830, 6,811 | 6,966, 5,854, 5,601 | Yes |
| That `write` in the border, ns per packet | 9,362, 9,718, 11,603 | 12,882, 11,848, 11,567 | Yes |
| Four large packets per batch instead of one, with that `write`: upload Gbit/s per agent core | 5.5, 6.1, 6.8 | 6.1, 7.5, 7.0 | Yes |
| AVX2 checksums on top, same unit | 6.1, 7.5, 7.0 | 6.6, 7.7, 6.8 | No |

The border's cost is the whole path's minus the hypervisor's, so it has the noise of both. The whole
path went from 19,259, 16,548 and 18,414 ns to 19,849, 17,702 and 17,169: no measurable change.

Not built, with the reason:

- Packet rings would remove only the 6% that reads take.
- UDP segmentation of small tunnel datagrams would remove most of `udp_sendmsg`, but only for runs of one
  size. The benchmark has such runs and mixed traffic has few, and on a veth the run arrives as one
  bundle, which the benchmark's checker rejected.
- Raw frames for small packets would skip the UDP stack, but large ones still need the socket, and two
  source ports would reorder one flow across ECMP paths.
- Scaling to 8 cores needs a translator per core.

None of these would approach the fast path, so the effort went into
[running that on Debian 12's kernel](../measurements/linux-6.1.md).

## A VM's own tunnel

A test with VXLAN between a veth guest and a server failed in all three combinations that have a fast
path. The earlier test had read the outer datagram only, and so never verified an inner checksum.

- The programs encapsulated packets whose innermost checksum was unfinished. A user-space peer reads a
  UDP socket, which does not say where that checksum is. Such packets now go to the sender's daemon,
  whose port does say. Guessing the position at the receiver would need a parser for every tunnel.
- Unexpectedly, bulk TCP also timed out with the fast path on both nodes: the agent dropped every large
  packet whose offload header said TCP while its IP header said UDP. It now finds the inner IP header by
  searching backward from the checksum's start.
