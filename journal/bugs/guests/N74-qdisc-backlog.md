# N74: replies in a bandwidth limit's queue reach a TAP's next process

**Found by** an independent tester, a model. It is the same bug as N106, whose file has the cause, the partial fix and the tests.

**Cost.** That of N106.
