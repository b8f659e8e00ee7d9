# N134: `blocknat join` failed while the token's first controller was in a minority

**Found by** an independent tester, a model, in the fix of [N56](N56-replaced-majority.md). One controller was cut off from the
other two. No agent, border or client could join, although the majority was healthy.

**Cause.** Since that fix a minority answers a join with 503. The command tried the next controller only if it got no answer.

**Fix.** It also does so after a 503, like every other command.

**Cost.** A join that every controller answers with 503 fails only after it has tried all of them.

**Test.** `test_join_continues_with_the_next_controller_after_one_in_a_minority`.
