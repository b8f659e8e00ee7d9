# Failing closed without the agent

Fixes N75, N106, N252, and W35 for the host's own rules. The bug notes of N75, N106 and W35 have the earlier attempts.

**Problem.** The fast path outlives the agent, but what made it safe did not. The netlink socket that noticed a moved veth
closed with the process, and only the agent's pass noticed a new qdisc or firewall rule. The program took the lack of news
for proof that nothing had changed.

## Design

One condition replaces that: a port forwards only while its path applies every kind of rule that its interface *may* have,
and while somebody listens for changes.

- **Socket filters record a change.** Linux runs a netlink socket's BPF filter in the thread that makes the change. The
  filters add a bit for the rule's kind to the interface's `RuleState`, or disarm the guest's watch. They need no thread,
  so they work in a paused process, and a rule applies before `nft` returns.
- **A query clears it.** Whoever has read the rules stores the kinds that it found, by a compare-and-swap that fails if a
  change came in between. Each port has a mask of the kinds that its path applies, so no order is needed between the
  thread that reads the rules and the one that switches the path.
- **A guard process outlives the agent.** It has the same sockets, and runs the same query. An unrelated rule therefore
  stops a dead agent's VMs only for that query. While the agent is late, it also polls what Linux does not announce.
- **A rule that has stopped a VM stays in force.** The first version let a returning agent forward in user space while it built
  the gateway port, which reopened the denied traffic, with STP for 30 s. Such kinds now stop user space too. For a rule that a
  running agent finds, that was rejected: one bridge rule would interrupt every bridged VM, instead of applying a moment later.
- **The last listener's death stops the fast path.** Each listener's thread ID is a robust futex in the map. Linux erases
  it at exit or `execve`, before it closes the sockets. A later agent then disarms every watch, since it may have missed a
  change.

| Option | Result |
| --- | --- |
| systemd's descriptor store | Not built. It does not exist under `blocknat dev`, and systemd 252 empties it at `systemctl stop`. |
| A process that only holds the agent's sockets | Not built. An nftables notification names no hook, so any `INPUT` rule would stop every VM until an agent runs. Legacy iptables would stay unseen. |
| The guard reacts by itself, without filters | Not built. It races with the packets that follow the command, and fails open when it is paused. |
| Disarm the guest's watch at every rule change | Not built. That also stops user space, so a running agent would drop replies at each unrelated rule. |
| One counter of changes for the whole host | Not built. A busy firewall would keep VMs off the fast path whose gateway port already applies everything. |
| A deadline that the guard renews | Not built. A veth could move before it expires. |
| Spare bytes of `GuestWatch` instead of a new map | Rejected by reading 0.2.0: after a rollback it would allocate a second watch, and the next upgrade would trust the first. |

## TAPs

A TAP's close was noticed by a neighbor entry that Linux evicts with the carrier. `ip neigh flush all` deleted that kind of
entry too (N252). The entry is now permanent, and the filter compares the carrier's loss count in the notification that
`close` sends. `arp_evict_nocarrier` no longer matters.

Linux announces a qdisc before it activates it, after the deletion of the previous one in the same buffer, which the first
filter missed. The filter disarms a persistent TAP's watch then, which also closes the
write gate of user space, so no reply enters the queue (N106). The earlier test depended on when Linux had last handled a
carrier. The new one asserts that no reply is queued.

## Cost

- One more array lookup for each packet. Not timed.
- One more process on a host with VMs, with 6 MB of resident memory. It wakes once a second.
- A change that may concern a VM sends its packets through user space until the next pass. Without an agent, they are lost
  until the guard's query has ended.
- Any new qdisc on a persistent TAP stops its replies until an agent has looked, even a harmless one.

**Still assumed.** Legacy iptables, tcx programs and `br_netfilter` have no notification, and are found by polling. A running
agent forwards in user space between a change and its pass. A policy of the control plane cannot reach a host without an agent.

**Tests.** `tests/cluster/hosts/test_absent_agent.py`, and the tests of a stopped agent in `test_guest_replacement.py`.

## New limits and denied destinations (the remainder of W35)

They cannot reach a host whose agent is absent, nor one that is cut off, and the two cases look alike to the program. It can only continue on its
last policy or stop, and stopping at a deadline ends every flow of a host whose agent is dead, which the product promises not to do. A session in the
guard would cover only the first case, and would make the guard a second agent with the host's key. The borders cannot enforce the limits, which need
the flows. Revoking the host is the way to stop its traffic meanwhile.
`test_destination_that_is_denied_while_the_agent_is_dead_gets_no_new_flow` is expected to fail.

## Bridges with STP

A new gateway port forwards only after twice the forward delay, 30 s by default, and the VM kept its old path for that time. Linux refuses to set a
port's state while its own STP runs. Stopping the VM instead would interrupt every bridged VM at an unrelated rule. Each VM on such a bridge therefore has
a standby port from its attachment: a locked veth without rules or broadcasts, which needs no `nft`. It costs one pair for each VM. A rule in that port's
first two delays [stops the VM](../bugs/host-rules/N530-rule-before-standby-port.md). The test is `test_first_rule_on_a_bridge_with_stp_waits_for_no_forward_delay`.
