# N237: the only border does not leave while its replacement runs under its name

**Found by** an independent tester, a model, that followed the error message of [N115](N115-border-replaced-under-its-name.md) in a region with three controllers and one border. The
border was powered off, its replacement started at another address, and the old one was deleted and confirmed down. A minute later it was still a member, `FenceBlocked` named it again, and `apply`
refused the new address. Since [N221](../restores/N221-name-reused-after-a-restore.md), that also applies after a restore.

With one controller, or with the replacement stopped, the member leaves 40 s after the confirmation. With a second border, it leaves at once.

**Cause.** `handle_border_report` ignores the replacement only if the controller's head is not behind the report. A follower that lags by one entry
records it, so the border counts as heard, and `track_silent_borders` cancels its retirement. Without a border, the rounds need 40 s without that.

**Fix.** A controller does not tell its peers that it hears a border whose report is from another machine. It still records that report,
which a cold start needs as evidence of a newer log.

**Cost.** None.

**Test.** `test_only_border_leaves_while_its_replacement_runs`, which failed in 10 of 10 runs without the fix.
