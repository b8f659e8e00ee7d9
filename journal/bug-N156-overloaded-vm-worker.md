# N156: an overloaded VM worker of `sim run` reported broken flows

**Found by** a model, as K39 of [the abandoned tree](abandoned-tree.md). The simulator reported broken flows although the NAT had delivered their replies.

**Cause.** A worker ran every due timer before it read replies. Under overload each step was longer than the last, until the worker's own socket dropped them.
The number of workers also ignored the exchanges of long-lived flows.

**Fix.** A step runs timers only until it has passed 1,024, and the number of workers counts exchanges.

**Cost.** An overloaded worker sends its exchanges late. A scenario with long-lived flows can get more workers.

**Test.** `TrafficTest.OverloadedWorkerBreaksNoFlowOfACorrectNat`. The number of workers has no test.
