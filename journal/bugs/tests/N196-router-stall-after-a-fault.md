# N196: the audit ignored a router's stall that began just after a fault (test only)

**Found by** a full test run on a shared machine. In `borders-on`, 15 flows lost 2.04 s of replies after all borders had restarted.

**Cause.** One border was healthy, but the development router could not route to it: the kernel's routing lock, which all namespaces share, was held for 1.95 s.
The audit recorded that stall. It excludes such stalls only during a border's fault, and this one was first seen 2 ms after the fault's end.

**Fix.** A stall counts if it begins within 300 ms of that end. The router's last change follows the repair, and the lock is polled every 100 ms. The saved record then passes.

**Cost.** None in the product. The audit also excuses loss in a router's stall that begins up to 300 ms after a border's fault.

**Tests.** `loss_while_router_cannot_add_a_repaired_border` must pass the audit, and `loss_during_router_stall_after_a_fault` must fail it.
