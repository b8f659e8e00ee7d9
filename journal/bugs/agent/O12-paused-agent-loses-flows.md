# O12: an agent that is paused for `host_timeout` lost every flow (fixed on the fast path)

An independent tester, a model, paused an agent for 40 s while its kernel program forwarded. Its leases were revoked
after 30 s, which ended every flow.

**Cause.** A host was heard only through its agent's reports and probes.

**Fix.** The leader names the lease holders whose agents are silent. Each border sends them an echo with a flag, which the
host's kernel program returns, and reports the answers. A host with an answer in the last `host_timeout` is not revoked.
Keeping a lease is always safe, and a dead or cut-off host does not answer. The answers are kept apart from the agent's,
so that such a host is no witness and still counts toward a suspension of revocation.

| Rejected | Why |
| --- | --- |
| Borders record each host's last data packet | It saves no idle host, and costs a write for each packet. |
| Borders echo every host on their own | Constant traffic, and agents without the program would distort the measure of reach. |
| No limit while the program answers | Only an agent releases blocks, so a crawler's share would never return. The limit is one hour. |
| Keep the leases through any change | The revocation was what stopped a deleted, moved or suspended VM on such a host, and what `--wait` awaits. The echoes stop in that case. |

A host that receives two echoes together can merge them (GRO), so a border sends no ordinary echo beside a flagged one. The
program returns only a datagram of one frame: a returned data frame would be answered with "fenced".

**Cost.** The blocks of a host without an agent return after an hour instead of 30 s. For that long, changes of limits
and `denied_destinations` do not apply there, and what a dead agent cannot notice about its guests stays unnoticed.
One datagram per border and silent host every 3 s.

**Left.** Without the fast path nothing forwards or answers, so the flows end after `host_timeout`. ICMP and fragments
need the agent.

**Tests.** `test_idle_flow_survives_a_pause_of_its_agent_beyond_host_timeout`,
`test_host_with_a_dead_agent_keeps_its_leases_until_a_further_fault`, four cases of `RevocationTest`,
`ForwarderTest.KernelEchoShowsAForwardingHostAndNoAgent` and `AgentProgramTest.ReturnsOnlyASingleKernelEchoOfAMemberBorder`.
The tests that revoke a host while its program forwards now drop these echoes in the underlay.
