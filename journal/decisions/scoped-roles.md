# Roles limited to one host or tenant

**Problem.** The libvirt hook used an `orchestrator` certificate, so any hypervisor could read every
tenant's flows, change every gateway and take another host's VM. Nothing renewed or watched that certificate.

**Options.**

| Option | Verdict |
| --- | --- |
| Let the hook use the agent's certificate, which renews itself | Rejected. Every agent, also in a region without the hook, could then put a VM in any gateway. |
| Check the scope only in the controller that receives the request | Rejected. Its replica may lag, and "this name does not exist" is not a precondition that it can pass on. |
| Send the scope to the leader's planner | Chosen. One check, on the state that the change is applied to. |

The receiving controller runs the same check first, because a leader of 0.1.0 ignores the scope. The check
lists the request fields that a scope allows, so a new kind of change is forbidden until it is added there.
Routes are closed to scoped roles unless they are declared `Scoped`.

**Moves.** A `migration_target` field, which the source sets as its consent, was the first idea. libvirt does
not tell the source's hook the destination. Deleting on the source and declaring on the destination is the
same consent with no new state, and a move ends the flows today anyway.

**Not limited.** A hypervisor can name any gateway for its VM. The guest's definition on that host is the only
source of that choice, so a limit needs a per-host list of gateways, which no one has asked for yet.

**A tenant only tightens (N244, N306).** A tenant could set any limit to 0, omit it, or move a VM to its unlimited gateway. Comparing a
write with the current value needs no state, but a tenant could then never undo its own change, and could tighten a gateway, move a VM there
and keep it. So a gateway carries the operator's values while they differ from the tenant's, and a move compares those. A drain records who
started it. Stored gateways cannot tell a default from a choice, so defaults bind too: a longer timeout now needs an operator. A field that
`tenant_limits.cpp` does not list is the operator's. A leader of 0.2.0 drops the operator's values, which only makes the bounds tighter.

**Suspension.** `suspended` is set by a command and not by the manifest, because the hook's next `apply` would
clear it. The hook also deletes a VM whose guest stops, so a reboot would have lifted it. Rejecting that deletion
would fail the hook forever; the planner keeps the VM instead.

**Expiry.** Daemons poll the controllers, so their certificates are observed. A client may be idle for a
year, so the controllers save the newest expiry of each client name when they issue or see it, and merge
each other's lists by maximum. Observation alone would forget an idle client at a restart, and would keep
a false alert on a controller that did not see the renewal.

A daemon of 0.1.0 rejects a whole identity list that has an unknown role, and would stop renewing. Agents
and borders therefore get only the records of daemons, which is all that they need.
