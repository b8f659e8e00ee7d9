# Debian 12's kernel

## The fast path without tcx

**Problem.** The fast path needed Linux 6.6, so on Debian 12's 6.1 the default was the user-space path, at
about four times the cost. The only reason was the attachment: a tcx link ends with its process, and a
classic tc filter does not, so a dead border would have forwarded on a stale map.

| Option | Result |
| --- | --- |
| Tune the user-space path | About 15% on the hypervisor: [agent-device-path.md](../decisions/agent-device-path.md). |
| The programs check a deadline that the daemon renews | Not built. It also stops the flows of a paused agent, and wakes an idle one. |
| XDP links, which 6.1 has | Not built. A second set of programs, without segmentation offload. |
| **A filter that only tail-calls through a program array** | Chosen. The kernel empties the array when its last descriptor closes. |

The array is emptied by a kernel work item, so shortly after the process exits, not during its exit. Every
fence is followed by a quarantine, which is far longer.

Another program can delete the qdisc. On a bridge port that would stop all traffic, because the agent's
socket accepts only frames that the program has marked. The daemon therefore watches tc notifications and
restores its filters after 500 ms.

The 6.1 verifier rejected the loop over TCP options, whose bound was a register. It now has a constant
bound too. A change to the programs needs a run of `fastpath_test` on that kernel; newer verifiers accept
more.

## UDP segmentation from a veth

**Problem.** Before 6.2, reading such a packet from a packet socket with offload headers fails and discards
it, so containers lost their QUIC traffic.

| Option | Result |
| --- | --- |
| Turn the offload off on the veth's peer | Not built. It changes the guest, in a namespace that the agent has no handle for. |
| Pass the packet through the fast path's ring | Not built. It fails with the fast path off or the ring full. |
| A second socket for these packets | Not built. Two queues reorder a flow, and a filter cannot tell them from TCP in a UDP tunnel. |
| **Peek first; read such a packet without the header; get its segment size from a socket filter's map** | Chosen. One more system call per packet, only on veths before 6.2. |

## How it was tested

Debian's 6.1.197 under QEMU's software emulation, with one controller, one border and 2 MB transfers:
`fastpath_test` and the fast path, attachment and guest tunnel tests of `tests/cluster/hosts`. No speed was
measured on that kernel. The fast path tests have a `udp_timeout` of 4 s, which emulated CLI calls can
outlast: they passed once the node list was cached and, for the test with 400 flows, the timeout was 20 s.

After the fixes of O12, N75 and N117, `fastpath_test` ran there twice. The second run passed its 85 tests, and skipped the 6 for tcx. In the first, on a fifth of a CPU,
`KernelAddsAChecksumToADatagramThatARouterMayFragment` saw every packet go to the daemon for two minutes. The cause is unknown, and four repetitions passed. That program does not load
the guest watcher's four programs, so libbpf loaded them by themselves; they were not attached.
