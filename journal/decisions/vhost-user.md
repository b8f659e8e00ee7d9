# vhost-user guests

## Problem

On a TAP, two thirds of a hypervisor's time per connection are the device's system calls and socket buffers, so no change
of the NAT can reach twice nftables. Commit 967fd65 served vhost-user guests on threads of the agent. A review found that it
bypassed the checks of a guest, had a third copy of the packet rules, and forwarded nothing without the agent, while kernel
echoes kept that agent's leases.

## Who translates

| Option | Result |
| --- | --- |
| Threads of the agent, with a `vhost-user:` interface kind (967fd65) | It needs a second `VmDevice`, reconciler and slow path, and a feature gate. Every reload interrupts the guests. Not ported. |
| **A separate process, which holds a TAP for each guest** | Chosen. The TAP is what a switch's representor port is to its offloaded NIC. |

The agent sees an ordinary TAP that a process holds. So `GuestIdentity`, labels, watches, ARP, the host's rules, resets and
migration apply with no new code, and the end of a connection is the closing of that TAP. The process is a second fast path
on the pinned maps, and every frame that it leaves is handled as if it did not exist. Three states are therefore correct without
further rules: no uplink, no agent's maps, and maps of another release.

The cost is one system call for each frame that is not translated, such as traffic between VMs, and a second service.

## Without RCU

The agent waits for kernel programs before it frees a table, and cannot wait for another process.

| Hazard | Answer |
| --- | --- |
| Hash maps cannot be mapped into memory | Each thread caches their values. `BpfMap` increases a shared version after each change of a key. A timed cache would have outlasted a withdrawn lease or address. |
| A table's number and size can recur | The tables have versions too. |
| The flow code reads `VmState::tables` again, and may index a newer and larger table | Each mapping is padded with zero pages to the largest size. A bounds check would have slowed the Translator. |
| The guest or the table changes while a thread is descheduled | The port's version, the table set and the tables' versions are compared after each packet's flow was used. |
| The permit ends, or the agent erases its memory, before the transmission | Both are checked before each transmission, against the permit that was read before the flows were used. |
| Replies wait in the ring of a stalled thread | They are discarded, and the agent counts the passed deadline as a loss, which prolongs the holds. |
| Only a program can write to the event ring and the per-CPU counters | Two programs of the type `syscall` do it. |

Two assumptions remain. A stop between the last check and the transmission releases one burst late, as a frozen machine does
with its NIC's queue. And a thread that is stopped between claiming a record and filling it, for longer than the claim's timeout and
the following hold, overwrites a record of the same VM.

## Libraries

librte_vhost 22.11 lets a guest reach memory outside its own, so 967fd65 already copied the frames itself, and used the
library only for the protocol. That is 300 lines, which are now written here and fuzzed. A host with AF_XDP therefore never starts DPDK.
libxdp handles the AF_XDP rings, because DPDK's `net_af_xdp` hides the socket on which a thread must sleep. Debian's
`libdpdk-dev` installs 196 packages, among them udev and rdma-core, so the build unpacks only its headers.

A front end that truncates its memory would end the process with `SIGBUS`. Requiring seals would exclude hugetlbfs, so the
handler replaces the mapping with zeros.

## Restarts

A closed TAP ends its guest's flows, so a crash of this process would have ended all of them. systemd's descriptor store keeps the
TAPs open. Each is stored under the identity of the socket file and its listener, and is closed if those have changed. A supervisor that
passes one listening socket to successive guests defeats that, if it replaces a guest by one with the same MAC address while this
process is down. The tests use a stand-in for the store, and the unit has not run under systemd.

967fd65's DPDK tests failed in 3 of 12 runs, and the present ones in none of 12, at six tests on three CPUs. The cause was not proven.
That agent had no underlay until it had opened the uplink's TAP, under the RTNL lock, which many parallel tests contend for.

## Speed

[The figures](../../docs/performance/paths.md#vhost-user-guests) miss the targets of three times Open vSwitch and three times nftables. The
profile is flat: 47% is the rings, `net_vhost` and copies, 11% opening flows, 9% TLB misses in the BPF arrays, which have 4 KiB pages,
and 3% atomic operations.

## A second pass on speed

`bench/vhost/run` charges the packet thread and the agent. Runs of one build differ by 15%, so the builds below ran side by side, in 25 to 40 alternating slices of
150 ms on a busy machine. The quartiles of a slice's ratio still lie about 8% from its median, or more, so only the first row is certain.

| Change | Its own gain | Kept |
| --- | --- | --- |
| A loss of replies no longer sends TCP records through the sweep's full visit | The agent: 1,270 to 850 ns per connection | Yes |
| `prefetchw` for the guests' buffers, the used rings and the flow records | The thread: 3% | Yes |
| Inlining the flow code, as in the Translator's short path | 3% | No |
| Bursts of 64 instead of 32 | 2% | No: some DPDK drivers return at most 32 |
| Comparing 16 tags at once in shared tables too | 2% | No: it would read racing words without an atomic load |
| Passing records in `TIME_WAIT` through the sweep's filter | None. The guess was wrong: this load closes from the client. | No |

A virtual uplink reports each backlog as a loss, and any saturated host has real ones, so sweeps doubled in cost just when the CPU was short.

**Roofline.** The rings alone take 1.0 µs per connection. The thread adds about 2 µs, of which the largest part waits for page walks: a SYN touches four pages of a
table, and a BPF array cannot have huge pages. The agent adds 0.9 µs for eight visits and the erasure of each record. Three times Open vSwitch and twice VPP
both allow 3.2 µs, so they need expiry without sweeps, or tables that the kernel programs do not share.

**Four threads** reached 2.7 and 3.8 times the rate of one in the two undisturbed rounds, and the build before these changes 2.8 times. The profile shows no lock. Each record crosses between two CPUs, because the NIC's hash ignores
the guest's thread, and the counter of the first-packet ring takes 3%. The forwarder without NAT scales worse, so the load generator may limit both. Open vSwitch completed
450 connections a second with four queues, for a reason that was not found, and the benchmark now refuses that combination.

**VPP** was commit c1ee0f37, built outside the project with GCC for the native CPU: NAT44-ED with one worker, 4 KiB pages and a transitory timeout of 3 s, between the same rings.

## What remains

- Runs on a physical NIC, in zero-copy mode, with a Linux guest under KVM, and under systemd.
- Packed rings. A migration under traffic: the test's QEMU guest is idle while its memory is copied.
- A flood that fills a DPDK ring also displaces other guests' replies.
