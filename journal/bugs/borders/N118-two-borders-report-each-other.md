# N118: with two borders that reported each other, hosts kept the lagging one

**Found by** an independent tester (a model). One of two borders lost its peer and the controllers. 87 of 200 new
connections neither opened nor were refused.

**Cause.** Both borders were `reported_down`, which hid that one was behind the host's leases.

**Fix.** Among borders that are reported down, an agent avoids those that lag, if another does not.

**Cost.** None.

**Test.** `BorderSelectionTest.AvoidsALaggingBorderWhileAllAreReportedDown`.
