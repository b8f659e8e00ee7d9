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
`diagnose vm` still reports the source's `interface_not_attached` between an announced switch and `vm migrate`.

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

## Earlier checks

- The audit's seed 11 failed in one of six runs, through [a gap in its check](../bugs/tests/N550-audit-floor-during-a-paused-probation.md).
  Seeds 21 to 23 showed no violation on the paths `direct` and `vhost-user`. Two of those six runs, and one of seed 11, were inconclusive because of stalls.
- Of 136 reproducers of earlier bugs, 125 passed at commit e594a9d8, and two more on a second run. Six passed once their setup was adapted: to a longer hold or probation (2), to a request that
  is now refused (2), to a failed status query, and to `bird-socket`. Two show the known O11 and H05. Release 0.2.0 stood in for 0.1.0, which makes the last one invalid.

## Not tried

The units under a running systemd, real container runtimes, Neutron, OVN's kernel datapath and Geneve devices, DPDK,
an overload of the vhost-user threads that loses packets, the triggers of N410 and N412, and more than eight hosts.
