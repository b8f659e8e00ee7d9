# N02: an interrupted restore ran after its repetition

**Found by** an independent tester, a model. A paused controller executed the restore of a closed connection when it
resumed, which discarded the writes since the operator's second attempt.

**Cause and fix.** See [W20](../control-plane/W20-late-writes.md): the API starts no write on a closed connection, and the CLI does not
repeat a restore that got no response.

**Limit.** A pause that begins between that check and the store's promise of the new epoch is not covered.

**Cost.** That of W20. After a restore without a response, the operator must check whether it ran.

**Test.** `test_write_that_timed_out_on_a_paused_controller_never_commits`.
