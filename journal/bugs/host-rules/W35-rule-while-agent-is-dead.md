# W35: a firewall rule that is added while the agent is dead is ignored

**Fixed for the host's rules** by [the guard](../../decisions/absent-agent.md), **and open for the control plane's policy.** The rest of this note predates that.

An independent tester, a model, added an nftables drop rule after killing the agent. The guest kept connecting until an
agent ran again. Rules from before the crash apply, and so does any new rule for a VM that is already on the `gateway_port` path.

**Cause.** On the `direct` and `transmit` paths the program takes each frame before netfilter sees it. Only the daemon can move a VM
to its gateway port.

Only the fourth of these options was built:

| Option | Obstacle |
| --- | --- |
| Stop the program at a change of the rules, as the guest watch does | nftables has no tracepoint for a commit, and a program that reads the generation needs a GPL-compatible license. |
| Stop it from the filter of a netlink socket, as for N75 | The socket ends with the process, so this covers only a pause. Any unrelated rule would then stop every VM until the agent runs. |
| Stop the program when the daemon is dead | Breaks the promise that flows survive a dead agent. |
| Always use the gateway port | One line in `select_packet_path`, with which the test below passed (one run). But a bridged VM then has no NAT without `nft`, waits for STP at each start, and loses up to a quarter of its throughput in the table of docs/host-policy.md. An `nft flush ruleset` while the agent is dead would stop every VM. |
| Keep an idle gateway port for each VM, which the program uses once the daemon is late | The likely fix. It needs the pair and `nft` on every host, and two interfaces in `VmPort`. |

**Cost.** None while it is open: nothing changed.

**Test.** `test_destination_that_is_denied_while_the_agent_is_dead_gets_no_new_flow`, expected to fail.
