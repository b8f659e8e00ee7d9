# How a border tells the router and the agents about its health

## Withdrawing a hung forwarder while BIRD lives

| Option | Why not |
| --- | --- |
| `birdc enable` and `disable` from the daemon | A paused or killed daemon sends nothing. |
| Routes that follow the TUN device's carrier | Detects a dead process, but not a paused or hung one. |
| A watchdog process that polls the daemon | One more process that can hang, and it observes the control thread, not the packet path. |
| BGP from the daemon to BIRD | The minimum hold time is 3 s, above the 2 s promise. |
| **BFD from the forwarding threads to BIRD, across the TUN device** | Chosen. |

The other options were rejected by reasoning and not built. The chosen one needs a small BFD state
machine, has no BIRD-specific code, and tests the path that replies take. Two sessions give three
states: preferred, usable and withdrawn. With BIRD 2.0.12 on both sides and 40 flows, on a shared
machine, replies were lost for 0.29 s when a border was killed or paused, and for 0.38 s when it
silently lost the router.

The reverse direction, "I have lost the router", is read from the kernel: BIRD removes the default
route when its BFD session fails.

A mistake: assigning the TUN address with `SIOCSIFADDR` and `SIOCSIFNETMASK` flushed existing routes
into the device. It is now added over netlink.

### BFD under an inbound flood

BIRD's packets share the TUN queue with every packet that the fast path passes up. When that queue
overflowed, the border missed five in a row, took the session down, and was withdrawn. The flood then moved
to the other borders, and at times the router had no route at all.

Only BIRD needs a short detection time. Each end's multiplier sets the other end's, so BIRD now advertises 250
on `nat0`, which is 15 s. Counting any queued packet as a sign of life would also work, but is not BFD.

Eight processes sent 16-byte datagrams to an unassigned public address for 8 s, through three borders, on a
machine with a load average of 95 to 180. The runs alternated.

| BIRD's multiplier on `nat0` | Changes of the router's next hops |
| --- | --- |
| 5 | 21, 30, 16 |
| **250** | 0, 0, 0 |

With each border's threads pinned to one contended core, 2 of 4 runs at 250 still had a withdrawal. In the one
that was traced, BIRD had heard nothing for 300 ms, which is the intended detection.

## Deprioritize, never withdraw

The first plan compared a border's symptoms with its peers' before withdrawing, so that all borders
would not withdraw together. A "prefer others" state needs no agreement: if all are degraded, they
are equal again. Draining uses the same state.

## Knowing that the hosts are reachable

| Option | Result |
| --- | --- |
| Listen for the agents' probes | A healthy border may hear an idle host only every 15 s, and loss from border to host is invisible. |
| Echo one host every 50 ms; healthy if any answers within 300 ms | Passed every scenario, and was wrong. Two borders cut off together with one host hear each other and that host, stay healthy, and lose all other hosts' replies. Found by reading the partition in the reassignment test. |
| **Sample 16 hosts per round after a miss, and gossip the answered share** | Chosen. That partition now costs 0.32 s of replies. |

Sampling does not detect the loss of a minority of the hosts. The agents report that: see
[caveat-review.md](../reviews/caveat-review.md).
