# O11: a running border without a quorum forwards nothing (open)

An independent tester, a model, showed three outages in which a border runs and established flows get no reply. Each
rule that would end one was tried in border_permits.pml. Each lets a border forward a lease whose block has been granted
again, which breaks P1 and P2, so the waits stay.

| Outage | Rule tried | Counterexample |
| --- | --- | --- |
| One border restarts over 30 s after the last one stopped. | Start from one disk if every witness agrees: `WEAK_LONE_DISK_WITHOUT_CONTACT`. | A fence passes with every border while the witnesses are cut off. The border starts from an old disk, and the witnesses confirm it. |
| Every border has an empty disk, and no controller runs. | Rebuild the map from the hosts: `WEAK_REBUILD_FROM_HOSTS`. | A host that has missed its fence still claims its lease. |
| A border hears no controller, no peer and one of two witnesses. | Keep forwarding: `WEAK_RENEW_ALONE`, `WEAK_SMALL_READ_QUORUM`. | The border is the one that is cut off, and a fence skips it. |

The first and the third could be traded for other waits: if no fence ever skipped the witnesses or a border, a dead
node would stop all reclamation instead.

**Cost.** None while it is open: nothing changed.

**Test.** `test_running_border_forwards_an_established_flow`, which is expected to fail.
