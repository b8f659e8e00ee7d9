# Growing from three controllers to five

**Problem.** The member list was permanent.

An online change needs joint quorums in S2 and S3, and a model of them. It was not built. Controllers with
different lists already ignore each other, and a cold start among five needs three logs. The new members have
none, so all three original logs count, which is stricter than the rule for three. Two original controllers
that still have the old list can only continue the old cluster, and the third cannot start a second one.
Stopping all three and starting them with the longer list therefore needs no new rule. It costs one cold start,
during which flows continue.

Shrinking has no such argument: a commit may be on the two removed controllers and one other.
