# N03: a founding token creates an empty log that counts

**Found by** an independent tester, a model. Two controllers lost their disks in a power loss, and joined again with their tokens
from `cluster init`. Their empty logs completed a cold start from the third's shorter log, and a confirmed write was lost.

**Cause.** A join was a founding one if the controller's committed sequence was 0, as it is after every start without a quorum.

**Fix.** It is one only while the controller's own log is still the bootstrap log. The first attempt asked for no promise of a
later epoch, but two founding members promise one while they wait for the third, which would then have joined without a log.

**Limit.** A controller that has been down since before the store's first start cannot know of it. The tokens last 24 hours.

**Cost.** None.

**Test.** `test_founding_token_creates_no_log_after_the_founding` in `tests/cluster/operations/test_controller_membership.py`.
