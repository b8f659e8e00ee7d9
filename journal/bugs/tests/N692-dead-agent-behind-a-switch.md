# N692: a test expected replies behind a switch from a dead agent's fast path

**Found by** a model, as a TCP flow that stalled if the agent was killed soon after a reload.

**Cause.** The reload was irrelevant. A migrating guest of the tests is behind a bridge, so its replies stop 0.8 s after the agent's last ARP probe (P1).
The test passed only if it was faster. In three failures, the pinned maps had an enabled port with an expired `reply_deadline_ns`.

**Fix.** The test of source rules checks the dead agent with a second VM, which is behind no switch, and after a reload. The product is unchanged.
