# What `status`, `diagnose` and `apply` may claim

**Problem.** `status` judged only replication, so it said `healthy` with every BGP session down or every
block quarantined. `apply` counted only flows that end at once. Seven cluster tests of these cases
failed on 0.1.0 before the change.

**Routing state.** A border knew only whether the kernel had a default route, which a static route defeats.

| Source | Verdict |
| --- | --- |
| Kernel routes to the public prefixes | Shows what BIRD has, not what it exports, and nothing of BFD. |
| Sniffing BFD on the uplink | Independent of the routing daemon, but needs a packet socket and says nothing of BGP. |
| BIRD's control socket | Chosen: sessions, exported prefixes and negotiated intervals, for four commands a second. |

The obvious column of `show bfd sessions`, Timeout, is the wrong one: it is the border's detection time for
the router. P4 depends on the router's, which is Interval times the border's multiplier. BIRD 2.0.12 does not
show that multiplier, so the configuration defines it as a symbol. `bird-socket` has no default, because a
BIRD that runs for another purpose would raise a false outage; `blocknat join` writes it.

**Shorter timeouts.** Counting only flows that are already idle for longer than the new timeout gives 0 for
connections opened a second before `tcp_established_timeout: 2s`. Counting all flows would ask for a
confirmation of 7440s to 1h on any busy gateway. The count is of the flows that would expire within a minute.
The search for other cases found a changed host `underlay`, which also reported 0.

**/readyz.** An agent without a controller now fails it. `/status` keeps the former meaning, "forwards with
a state", because the checkers must still read the leases of an isolated agent.
