# N360: a ping on a block in probation changed its echo ID at a reload

Only the agent's heap had the socket and the requests of a verified flow. The ping's Held record now has the socket and the last request too, so it
survives a crash as well, and needs no handover format. A successor reads them at the VM's first echo, unless the guest has changed or the table
has over 16,384 buckets. A reply to an earlier request that is in flight at the restart is still lost.

Test: `VerifiedFlowTest.RunningPingSurvivesARestartButNotItsGuest`.
