# Independent test of the capabilities of 0.3.0

The tester was a model that wrote none of them. It used each from its manual page, and read its code for cases to try. All runs were on development clusters, on a busy machine.
In the fault runs, guests kept TCP and UDP flows, opened new ones, and captured every frame. Each payload named its guest, and the server kept streaming to old tuples.

| Capability | Tried | Found |
| --- | --- | --- |
| Zones | The leader's zone killed, or cut off in one or both directions, with direct egress, migrations, a reboot and a zone edit | N540: the edit blocked every fence. A cut-off border once became healthy for 200 ms. |
| Evacuation | A full pool, old guests that still ran, a flapping partition, `zone confirm-down` | N548: a wrong refusal reason. N549: UDP got no refusal for 14 s. |
| Migration | 56 random rounds with slices or whole blocks, reloads, crashes, pauses and power-offs; limits on an alias | N551: a repeated `host migrate --wait` succeeded early. N541: stale flows were shown as current. |
| vhost-user | Two tenants with one address swapping hosts beside a flooding guest; bandwidth limits with offload | N542: the kernel path billed fewer headers. |
| OVN | Ports, subnets and address pairs that change hands; restarts of its daemons; quotas | **N543, N544, N546: replies reached another VM.** N545: a tenant could end a suspension. |
| Port 6081 | Shared with a VXLAN device, through migrations, reloads and crashes | Nothing |
| CNI | Spoofing by a neighbor; chains with five other plugins | N547: `CAP_NET_RAW` bypasses the gateway. `sbr` breaks the routes. |
| Policy | Region rules, allowlists and suspensions against seven kinds of packet on three paths, also during moves; roles | N552: `--wait` ignored a dead agent's host. |
| Address pools | Growth, shrinking, an address with streams passing to another tenant, a restore during a zone's loss | N553: the oldest address was drained. N554: a drained address can return to its gateway. |
| `PATCH`, a tenant's prune | 450 concurrent patches through three controllers; roles; bad input | N555: a misspelled nested `null` was ignored. |
| Upgrade from 0.2.0 | One node at a time under light traffic, and then zones, a rule and migrations | Nothing |

N554, and N547 before Linux 6.6, are now documented limits. A tester repeated the case of each other ID after its fix. The fix of the border's 200 ms has an inferred cause.

## Second pass

Another model tried these, mostly with the unpacked Debian packages.

| Subject | Tried | Found |
| --- | --- | --- |
| Packages | The CNI, libvirt and OVN egress tests, with the packaged plugin and connector and a copied hook; `systemd-analyze verify` | Nothing. Four tests that replace the CLI need the connector under `/usr` or `/usr/local`. |
| Demos | `scripts/demo` and `scripts/demo-ovn`, with `--no-build` | Nothing |
| A pool's routes | BIRD as the user `bird`. With N560's fix: 1,024 prefixes, a static prefix moved to a pool, restarts, a deletion | **N560: BIRD could not read the routes, so no pool was announced.** |
| DNS names | Names with several addresses or none, a dead controller, `join`, a renewal | Nothing. `join --server NAME` writes addresses to the context. |
| Usage (N542) | Offloaded UDP and TCP in both directions, with and without the fast path | Nothing. The UDP counts were exact. |
| The CNI filter (N547) | Raw frames on `bridge` and `ptp`, with a suspended or deleted VM and a dead agent; 256 internal prefixes; the earlier chains | Nothing. The machine refused `bridge`'s VLANs and IPv6. |

## Third pass

A third model tried these on two CPUs, mostly once each. It also ran [the scripts of the known bugs](../measurements/reproducers.md).

| Subject | Tried | Found |
| --- | --- | --- |
| A newcomer | `scripts/demo` in a clone of a `file://` URL, with the Debian packages already installed; a cluster and a scenario from the unpacked packages; 78 variants of manifests | Nothing. No variant was misread. |
| Release 0.2.0's manual | Its manifests, commands, options, metrics, alerts and API schema; 111 of its own tests of the CLI, the API and the libvirt hook, with the new programs | The changelog did not say to copy the hook again. 110 tests passed, and one could not build 0.1.0. |
| OVN, after N577 | Conntrack replies, DNS and the service monitor's address, with a load balancer | **N650: a neighbor sent through another VM's NAT.** After the fix only its documented case remained. |
| Mapping | Hairpins, filtering, limits, long holds on 439 mapped ports; migrations, reloads, crashes and drains on three paths | N651: a reload after a migration erased one block's mappings. A mapping on a draining block gets no new flow during a migration. |
| Source rules | 64,000 new flows through changes of the rules, migrations, reloads, crashes and drains, on three paths and with mappings; long holds; bad input | No wrong address. A reload that paused for 1.4 s refused the partner's flows as `agent_down`. |
| Flow log | Plain, offloaded, fragmented and DNS datagrams through migrations, reloads and a suspension, on three paths | Nothing. Every count equaled the endpoints'. |
| `lookup ADDRESS`, `flows --destination` | Migration, slices, deleted VMs, roles, bad input | N695: a period that began after a gateway's deletion showed no tenant for its remaining leases. N696: an unclear warning while a host was paused. |
| Overload | Bursts of 30 connections beside a flood, with reloads and migrations; a vhost-user guest that overloads a border | No quiet connection was refused. `blocknat_agent_flow_rate_limit` omits the limit for a VM's own queue. |
| No border | vhost-user and TAP guests, with a reload and a migration | Both are refused alike. N697: for 1 to 3 s after a reload or another VM's migration, connections time out instead. |
| Combinations | Migrations into and out of a zone as it is cut off, with slices; a restore with long holds during a zone's loss; the cases of N571, N573 and N574 | Nothing. The exact triggers of N572 and N575 were not reached. |

Three earlier observations:

- **`host migrate` lost a new DNS and a new UDP request.** Of 17,260 requests in 48 moves, unannounced moves lost those that the guest sent on the destination before it knew the move.
  An announced move loses a datagram in flight at the switch, and others as `lease_mismatch` if its [transfer outlasts the 40 ms wait](../decisions/migration.md#open). The manual now says so.
- **`diagnose vm` reported the source's `interface_not_attached`** after an announced switch. That is fixed.
- **A returning border served its old map for 150 ms.** That was not reproduced after a fence. The border was cut off, paused or killed while a fence skipped it, and got about 200 replies a second for the revoked lease.
  It sent none to the old host, neither after the fence nor while the partition healed four times. By the rules, a border that misses a fence has no permit, so a lagging map can hold only leases that are not yet fenced, or that their host has released.

## Earlier checks

- The audit's seed 11 failed in one of six runs, through [a gap in its check](../bugs/tests/N550-audit-floor-during-a-paused-probation.md).
  Seeds 21 to 23 showed no violation on the paths `direct` and `vhost-user`. Two of those six runs, and one of seed 11, were inconclusive because of stalls.
- Of 136 reproducers of earlier bugs, 125 passed at commit e594a9d8, and two more on a second run. Six passed once their setup was adapted: to a longer hold or probation (2), to a request that
  is now refused (2), to a failed status query, and to `bird-socket`. Two show the known O11 and H05. Release 0.2.0 stood in for 0.1.0, which makes the last one invalid.

## Not tried

The units under a running systemd, real container runtimes, Neutron, OVN's kernel datapath and Geneve devices, DPDK,
an overload of the vhost-user threads that loses packets, the triggers of N410 and N412, and more than eight hosts.
