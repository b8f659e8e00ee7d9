# N197: a host without its agent keeps sending to a border that only it cannot reach (open)

**Found by** a model, from a sentence that had been added to the manual as a limit. The sentence is removed, because that is no fix.

With two borders, a host's agent was killed, and the host's packets to one border were then dropped for 10 s. One run each:

| Programs | Answered flows, of 100 |
| --- | --- |
| Current | 53 throughout |
| Commit 3ece287 | 53 throughout |
| Current, with the agent running | 52 in the first round, and 100 from the second, 0.5 s later |

It is no regression, but since [O12](O12-paused-agent-loses-flows.md) such a host keeps its leases, and so this loss, for up to an hour instead of `host_timeout`.

**Cause.** The kernel program leaves a border only on a notice. Borders send those about peers that they cannot reach, and only the agent probes the host's own paths.
[N185](N185-no-relay-without-agent.md) is the same gap for replies.

| Considered, not built | Why |
| --- | --- |
| A border sends a notice about itself when a kernel echo gets no answer | It echoes a particular host only once the leader names it as silent, after 10 s, where an agent needs 150 ms. If both directions fail, the notice needs a peer, and the replies need N185. |
| The program leaves a border from which nothing arrives | Replies come through the border that the router selects, so they say nothing about the path of the requests. |

A fix needs probes that the kernel program sends and evaluates itself.

**Cost.** None while it is open: nothing changed.

**Test.** `test_requests_avoid_a_border_that_a_host_without_its_agent_cannot_reach`, expected to fail.
