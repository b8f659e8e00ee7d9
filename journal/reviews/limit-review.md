# Review of the 36 documented limits

Independent testers, who are models, listed the limits of 3ece287's manual as L1 to L36. This review read the manual and the journal, and ran nothing.

| Limit | Subject | Outcome |
| --- | --- | --- |
| L8 | A suspended border's permit | Ended by N102, unless a hypervisor hides the pause from `CLOCK_BOOTTIME`. |
| L2 | An outage counts as silence | Narrowed by W05, N104, N131 and N140. Loss of one peer's packets beyond the router cannot be known. |
| L3 | Timeouts below the NAT's own delay | Narrowed: a `tenant` cannot set them, and N158 bounds a VM's queue. |
| L5 | Which guest a VM is | Narrowed by W12 to W17, N75, N106, N139 and N142. A clone cannot be told apart (W16). |
| L7 | A guest's offload overwrites a port | Narrowed by N79. It still needs a kernel that checks the offload. |
| L10 | A VM's own late replies | Narrowed by W18 and W19. They never reach another VM. |
| L14, L15 | Cold starts that wait | Narrowed: a cold start recovers commits from the borders. |
| L19 | A dead agent ends every flow | Narrowed by O12: an hour on the fast path. |
| L21 | Other ends of flows | Inherent: the flows' memory is gone, or the host cannot be told from a dead one. |
| L1, L6, L9, L13, L16, L22, L27, L32 | Late packets, unseen switches, overrides, several old disks, no border, BFD, dead borders, too few ports | Inherent. |
| L17, L18, L28 | A border or a fence waits for a quorum | Kept: O11 has the model's counterexamples for borders, and a fence's wait is their other side. |
| L20 | Packets that need the agent | Open as N25. |
| L24, L25, L26, L33 | Saturation and stalls | Inherent at saturation. Narrowed by O09, O20 and N157, and open as N159 for the kernel path. |
| L30, L31 | Sharing and reclaiming ports | Open as N124 and H05. A live flow is never evicted (S10). |
| L11 | Reissued floors | Kept, but not safe between the guests of one VM. [N229](../bugs/holds/N229-previous-guest-holds.md) is fixed. [N230](../bugs/holds/N230-reissued-block-after-reboot.md), after a reboot, is open: a probation at the change of guest was built, and covered only some cases. |
| L12, L29 | Late publication, probation | Kept, with no attempt: each either is safe as it is, or buys safety with availability. |
| L4, L23, L36 | Unauthenticated tunnel, slow failover under congestion, refusals during the upgrade from 0.1.0 | Kept, with no attempt. They are choices, and ending them needs new mechanisms. |
| L34, L35 | Missing measurements at full size | See [N156](../bugs/tests/N156-overloaded-vm-worker.md). The region's peak rate is not reached. |
