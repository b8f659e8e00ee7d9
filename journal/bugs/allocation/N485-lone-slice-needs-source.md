# N485: a VM that migrates without its block's other owners needs its source

**Open.** Borders send a block's replies to one host, so the source relays that VM's flows until they end, or until the other owners follow.

**Test.** `test_owner_that_moves_alone_does_not_need_its_source` is expected to fail.
