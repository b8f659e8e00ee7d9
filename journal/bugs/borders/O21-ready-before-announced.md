# O21: a border was ready before its route was announced

An independent tester, a model, restarted all borders behind BIRD. Replies were lost for 0.2 to 0.5 s after `/readyz`
had succeeded, so a rolling restart that trusts it can stop the last announced border.

**Cause.** `/readyz` showed only that the daemon forwards.

**Fix.** With `bird-socket`, which `blocknat join` sets, a border is ready once its BFD session with BIRD is up and BIRD
exports a prefix to an established BGP session. If BIRD cannot be queried, the BFD session alone counts. The poll alone
would not do: right after a restart, it can show the previous process's routes.

**Cost.** Readiness comes up to 1 s later, the interval of the poll. Without `bird-socket` a border cannot tell BIRD
from static routes, and is ready as soon as it forwards.

**Test.** `test_border_is_ready_only_while_bird_announces_it`.
