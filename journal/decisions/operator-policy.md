# Operator policy

## Problem

An operator could restrict only a gateway, whose declaration an orchestrator replaces as a whole, and a VM, which a
hypervisor replaces or deletes at each restart of its guest. A region-wide rule meant one copy on every gateway.

## Where a restriction is stored

| Option | Result |
| --- | --- |
| A key of the VM that a hypervisor's write keeps | The libvirt hook deletes the VM when its guest stops, which erases the key. |
| Keep a limited VM on that deletion, as a suspended one is | The stale declaration would attach to the next guest on a reused `vnetN`, and block a start on another host. A suspended VM is harmless there, and a limited one is not. |
| A tombstone in the gateway | It needs its own limit, expiry and commands. |
| **Resources of their own: `tenant` and `vm_limit`** | Scoped roles cannot write a new kind by default, and no declaration of a VM or gateway touches them. |

A limit matches a name or a `guest_id`, because the hook renames a guest to `NAME.HOST`. Matching that suffix instead was
rejected: it also names another tenant's guest with the same domain name. Wrong guess: a scan of all VMs for each change of
a limit is cheap enough. It stalled a controller for 82 ms, so an index of 2,048 buckets now finds a `guest_id`.

`tenant_rules` are per gateway, so they are a key of it. It is the only key that an omission keeps.

## Where it is resolved

The controller lowers a gateway's limits and sets a VM's suspension and limits in each host's view. The digest of that view
includes only the tenants and limits that apply, so other hosts get nothing.

Rules cannot be resolved into denials: the complement of one allowed /32 takes 32 prefixes, and a VM's state has 64 rules.
Growing that state would change the memory that 0.2.0 hands over. So each rule has a kind, and one loop collects the kinds
that match. The kind shares the protocol's byte, because 0.2.0 may leave any value in the padding. A tenant gets at most half of the
table, or it could block an operator's rule. A VM without rules costs one comparison for each new flow, as before.

## Existing flows

0.2.0 documents that a gateway's `denied_destinations` let flows continue, and they still do. The new rules end flows,
since a UDP flow would otherwise outlive an abuse rule or an allowlist indefinitely. They therefore count toward the
confirmation of a disruptive change, for which the agents evaluate the proposed rules.

Wrong guess: a check in `Sweep::find_end_event` suffices. The sweep's short path skips steady records, so only imported
flows ended. The tests with real sockets found that.

## Cost at 10,000 hosts

`control_plane_benchmark --duration 2 --interval 2 --rate 1000 --blocks-per-request 8 --hosts 10000 --leases 400000 --gateways 2500
--borders 3 --threads 2 --no-restarts --commands`, with 200,000 VMs without a `guest_id`. The whole cluster shared three CPUs of a busy machine. Each run
times three requests, and the versions did not alternate.

| Request | Runs | Time | Longest stall of a controller |
| --- | --- | --- | --- |
| A region-wide rule, until every host has it | 3 | 1.0-2.3 s | 84-159 ms |
| A tenant's ceiling, likewise | 3 | 42-270 ms | 15-51 ms |
| A VM's limit, with the scan | 1 | 89-169 ms | 82 ms |
| The same with the index | 2 | 14-52 ms | 11-36 ms |
| A rule's preview, from every host | 1 | 1.6-2.6 s | 1,078 ms, and a takeover |
| The same from a sample of 256 hosts | 1 | 0.76-0.78 s | 71 ms |

The synthetic hosts answer no query, so 0.7 s of a preview is its timeout. A sample can miss a few hosts that have all the
matching flows.

## Earlier agents

The feature waits for every agent with leases. One that joins later gets no VM with a rule or limit that it would ignore, as for
`guest_id`. That also closes the same gap for a gateway's `max_bandwidth_per_vm`.

## Hypervisors are trusted

A hypervisor may delete a suspended tenant's VM, and then declare its guest for another tenant. Keeping those VMs, as a directly suspended one is
kept, would not stop it: it chooses every new VM's gateway, and can give the guest a new device. It would leave a declaration of each guest that ended meanwhile,
which after the resumption could attach to the next guest on a reused interface. A tenant's suspension outlasts a restart without that, because it covers future VMs.
