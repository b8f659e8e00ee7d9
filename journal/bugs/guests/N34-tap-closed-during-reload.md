# N34: a TAP that is closed during a reload keeps its flows

**Found by** an independent tester, a model. The next process on the TAP, 4 s later, read every reply of the first one's flow.

**Cause.** The handover had no `guest_id`, so the first pass adopted the current one, and overwrote the saved one with it.

**Fix.** The `FlowOwner` of W14 outlasts the reload. In an upgrade from a release without it, the ID in `guests` prevails. Only after
0.1.0, which records no guest, is the current one adopted.

**Cost.** An upgrade ends the flows of a VM whose record in `guests` is outdated.

**Test.** `test_tap_that_is_closed_during_a_reload_loses_its_flows` in `tests/cluster/hosts/test_guest_replacement.py`.
