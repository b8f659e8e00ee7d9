# N592: the audit's clients could start before its server

**Found by** a run with injected stalls: `check_floors` reported the first TCP flow of a VM as refused. The server's capture has the reset, so the NAT had only forwarded it.

**Cause.** The audit waited for any socket on the server's port. The server binds its UDP socket first and its TCP socket last, and was stalled in between.

**Fix.** The audit waits for the TCP socket. No check has changed.
