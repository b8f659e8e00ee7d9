# N67: a border that reaches only the hosts attracts their packets

**Found by** a tester, a model, in the fix of O10. Commit 3ece287 does not have it with three borders. One border was cut
off from the controllers and its peers. With every agent running, 160 of 400 new flows never reached the server.

**Cause.** That border accuses both peers, and they accuse it. A notice outranks lag in the agent, so all three borders
look alike, and the agent also uses the one that lacks its new leases.

**Fix.** The hosts' echoes no longer count as evidence, only a controller does. Agents that answer echoes probe the borders themselves, so O10 does not need them, and its reproducer still passes.
With two borders, a cut-off border still accuses its peer, as in 3ece287.

**Cost.** With three or more borders, one that hears no controller and no peer sends no notices, so its hosts detect a failure of those peers only
with their own probes.

**Test.** `test_new_leases_pass_while_a_border_reaches_only_the_hosts`.
