# N540: a zone edit during a zone's outage blocked every fence

**Symptom.** With two of five borders silent, a manifest without zones lowered the skippable count to one. No fence passed after that, nor the change back.

**Fix.** The leader keeps the previous count while more members are silent than the new one allows.

**Test.** `ZoneTest.SkippableCountStaysWhileTheSilentBordersNeedIt`. A tester, a model, found it.
