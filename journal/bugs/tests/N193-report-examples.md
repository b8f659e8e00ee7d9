# N193: the starvation test could miss broken flows (test only)

**Found by** an independent checker, a model. `test_cpu_starvation.py` judges the report's examples, and could not see those of 6 of its 10 workers.

**Cause.** The report kept the first ten examples in the order of the workers, and each worker had three of a kind that the test accepts.

**Fix.** The report keeps the earliest examples. No other kind of broken flow appeared in 11 runs.

**Cost.** None in the daemons, which are unchanged.

**Test.** `RunResultsTest.LateExamplesOfOtherWorkersDoNotDisplaceAnEarlyOne` fails without the fix.
