# N56: two replaced controllers form their own majority

**Found by** a tester, a model, beside the fix of [N27](../certificates/N27-replaced-controller-confirms-revocation.md). Commit 3ece287 has it too. The old machines of
two replaced controllers booted again. They confirmed a revocation without a warning, which never took effect. They also gave a revoked
admin a token, which the real cluster accepted.

**Cause.** Neither knows of its replacement, so each completes the other's majority in `RevocationGate`. The survivor tells both
that they are revoked, with 401, and they only log that.

**Fix.** While a peer's last answer says that this controller is revoked, no round counts as a majority. That was not enough for two
that hear no survivor, or each other first. A controller therefore issues and revokes no credential until it has heard, since its
start, a border or one controller more than a majority. A cold start needs the same nodes, and they refuse a replaced controller.

A controller in a minority also accepted a join token whose revocation it had missed. It now accepts only controllers' tokens, which
found a cluster and repair one that has lost most disks. The holder of such a token could have had the CAs' keys before its revocation.

**Limit.** Old machines cannot know of their replacement if they kept running through it, or reach a border that has missed it too.
They hold the CAs' keys in any case.

**Cost.** A bare majority that has started without any border changes credentials only for a controller's own. No node but a
controller joins through a minority.

**Tests.** `test_two_replaced_controllers_do_not_serve_a_revoked_admin`, which allows no success at any time, and
`test_controller_that_missed_a_revocation_does_not_accept_the_token`.
