# An agent's memory outlives its process

## Problem

In release 0.1.0 a crash ended every flow of the host, and a reload serialized all of them: 575 ms at
500,000 flows, paid by every tenant. An agent that started without a controller did not even know its
VMs, so their connections timed out.

## Where the state lives

| Option | Result |
| --- | --- |
| Programs attached without a link, and maps found through program IDs | Not built. It needs no BPF file system, but the state hangs on an interface, which can be deleted while no agent runs. |
| Descriptors in systemd's store | Not built. It works under one service manager only. |
| Files in the data directory | Rejected. A restored disk would bring back released leases (S6), and writeback would stall packets. |
| **Pins on a BPF file system, or one sparse file on a tmpfs** | Chosen. Both end with the boot. |

The checkpoint is in the same store as the tables, so neither can exist without the other. For the same
reason `--fast-path off` still uses BPF arrays: a reload can then switch the mode without a copy.

The launcher gives each node a file system without a mount point and a memfd, through the environment.
They end with the launcher however it dies, and the programs of 0.1.0 ignore the variables.

Before Linux 6.6 the pin holds the dispatcher's program array, so on both kinds of kernel, removing the
pins stops the programs.

## The checkpoint

It holds the incarnation, the view, the withdrawn and released leases, and the witness marker. It is
saved before a change has any effect, into the older of two regions. A successor applies the view again,
so a predecessor may die at any point of that. Revisions that change nothing are not saved, and neither
is the report sequence: a successor skips 2^36.

A successor that does not resume erases the checkpoints, older first, detaches the programs, waits for
running ones, and only then calls its predecessor dead (S7). The lock file names the memory's location,
because an agent with another location cannot have done that.

Memory that outlives a crash can also cause one, forever. After ten resumptions in a row that did not
finish, the agent discards it.

## The kernel program

- A packet's state is in a per-CPU map, since the flow code uses half of the stack.
- A guest's port has a version, which a program reads before and after it uses a flow. The daemon
  disables the port before it replaces the guest, so no packet pairs one guest with the other's flow.
- The daemon writes the time by which it will run again. After that the program refuses and answers ARP.
  Without the ARP replies, a VM would lose its gateway some seconds into an outage.
- The ring of first packets and the daemon's own frame sender are gone: first packets no longer reach it.
- A guest's tunnel is recognized by an IP packet that ends with the datagram. The search now covers the
  whole payload, which was being copied anyway, and checks one more header field to keep false matches
  near 1 in 50,000 (computed). No helper reveals a pending checksum's position without cancelling it.
- UDP segmentation offload stays in the kernel only with direct egress. In the tunnel, a border behind virtual
  devices would get the packet unsplit, in a socket that does not report its segment size; that needs a
  change of the borders and a feature gate. A program cannot tell segmentation from fragmentation
  offload, so such a packet always gets an IP identification from its VM's ports.

## What went wrong

- `-force-attribute=alwaysinline` also inlined the functions that the verifier was meant to check once.
  Linux 7.3 accepted the result; 6.1 gave up after a million instructions. High inlining thresholds
  replace it. The programs' tests pass on Debian's 6.1.197 under QEMU.
- The TCP header was copied before a pending checksum was completed, and written back after it, so no SYN
  from a real stack had a valid checksum.
- libbpf renames a shared map to its name in the kernel, so unnamed maps could not be found by name.

## Measurements

`bench.agent.flow_targets` on three CPUs of a 32-core machine with a load average of 45 to 65, which
inflates every time below.

| | 0.1.0 | Now |
| --- | --- | --- |
| Flows opened in the kernel, average host | 2.6% | All but each guest's first: 99.84% after 25 s |
| Daemon CPU per connection there | 175 µs | 15 and 23 µs; 35 µs with the flow log and limits |
| Slowest TCP or UDP exchange during a reload, up to 3.3 million flows | | 5 ms, as without a reload |
| Slowest ICMP echo during a reload: empty; 0.5 million; 3.3 million flows | 575 ms at 0.5 million | 28–42; 50–55; 69 and 410 ms |

An agent that was killed and started 95 times in 25 s, at random moments and while one VM opened 200,000
flows, kept its incarnation, and its neighbor lost none of 3,024 connections. A guest whose first packet
comes while no agent runs has to wait for one, which learns its MAC address.

The daemon misses its target of 10 µs. Without a flow log, none of its wake-ups is for a connection: of about 75 a
second, 40 answer the echoes of two borders that have no other host to ask, and 30 are probes and their timers.
At 20, 500 and 2,000 connections a second it used 6.6 to 8.3, 7.6 and 11.1 ms a second.

The pause of the user-space path misses its target of 20 ms. Starting the program takes 13 ms there, before
it reads an option. Nothing in the agent is proportional to the tables; the likely remainder is execve
unmapping them. A process that shares the old address space until after the execve would hide that, and
was not built.
