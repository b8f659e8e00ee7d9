# N85: `doctor` passed while the daemon was the previous release

**Found by** a model that compared the code with [the abandoned tree](../../reviews/abandoned-tree.md).

After a failed reload the old agent stays ready, so `doctor --wait` let an upgrade continue. It also called the egress "as declared" before any probe, and reported a
0.1.0 agent, which lacks the metric, as rejected.

**Fix.** A check compares the daemon's version with the CLI's. The egress check says only what it knows: that no address has failed its probes.
Two builds with the same version number still look alike. No cost. **Test.** `test_doctor_fails_while_the_agent_is_the_previous_release`.
