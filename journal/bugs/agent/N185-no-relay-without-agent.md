# N185: no border relays for a host whose agent is dead (open)

**Found by** a model, from a tester's lead. One of three borders could not reach a host, and relayed its replies. After the host's agent was killed, the flows
of that border lost every reply from the end of the relay on, although the host's kernel program forwarded. A cut after the agent's death has the same result.

**Cause.** Only an agent's path checks start and renew a relay. Since [O12](O12-paused-agent-loses-flows.md), the flows of such a host last for up to an hour.

| Considered, not built | Why |
| --- | --- |
| Keep a relay until the host answers a direct echo | It covers no cut after the agent's death. The relay of an agent of an earlier release would never end, and nothing moves it if its peer loses the host ([N145](../borders/N145-stale-relay.md)). |
| Relay for a silent host whose kernel echo only a peer receives | The leader names silent hosts after 10 s, and P4 allows 2 s. |

Neither moves the host's requests, if it sends them to that border ([N197](N197-no-failover-without-agent.md)). A fix needs path checks in the kernel program.

**Cost.** None while it is open: nothing changed.

**Test.** `test_relay_outlasts_the_agent_of_its_host`, expected to fail.
