# N410: merged replies went to another device with the pair's interface index (fixed)

**Found by** an independent review (a model), before any release.

**Symptom (P1).** After the `bngro*` pair was deleted, a device that took its interface index received a VM's translated
TCP replies for 50 ms. A pair whose output end had moved to another namespace stalled the VM's downloads.

**Cause.** The program redirected to a bare index, which only the agent cleared, and only after a stall.

**Fix.** Both ends are entries of the DEVMAP `merger_devices`, and a reply takes the pair only while both exist. Linux
erases an entry when its device is deleted or leaves the namespace, so this needs no agent. It costs two array lookups
for each merged segment. The standby gateway ports and the shared tunnel port add no redirect.

**The remainder.** The agent also detached the pair's program by its index, which removed the program of a VM that had taken that index.
It now withdraws the program itself. Before Linux 6.6 it restored the filter on any device with the index, whose frames were then
dropped. The program now passes the frames of every device but the DEVMAP's.

**Tests.** `test_merged_replies_reach_no_foreign_device`, `ReplyMergerTest`.
