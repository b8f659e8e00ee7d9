# R07: the new CLI could not apply `settings` to a controller of 0.1.0

**Found by** an independent tester, a model: `unknown key "egress"` for a file without that key.

**Cause and fix.** The CLI always sent the key. It now leaves out the default.

**Cost.** None.

**Test.** `ManifestTest.EncodesEgressOnlyIfItIsDirect`.
