# N146: with two borders, a relay that outlasted its cut still lost replies for 3 s

**Found by** an independent tester, a model, in the fix of [N145](N145-stale-relay.md). One border's link to a host recovered, and the
other border lost that host 0.2 s later. Replies were lost for 2.2 to 2.9 s, against P4's 2 s.

**Cause.** That fix moves the relay to a third border. Without one, the relay stayed until it expired.

**Fix.** A border that passes on a host's check for a silent border ends its own relay through that border. The loss is now 0.3 to 0.5 s.

**Cost.** One lookup under a lock for each check.

**Test.** `ForwarderTest.EndsARelayThroughTheBorderThatItsHostReportsSilent`.
