# N138: a deleted border that kept running completed fences for its successor

**Found by** a tester, a model, who followed the advice in the refusal of N115. A border was deleted, and its name was
declared again at a new machine. The old daemon became a member too. When the new machine was partitioned with a host,
the old one's reports completed the fence, and 26 of 1,000 replies reached another VM.

**Cause.** A process compared its address with the member's only before its first catch-up.

**Fix.** It compares them at every input, and loses its catch-up while they differ.

**What remains.** Until the old daemon is stopped, the controllers' record of that name alternates between the two
processes, which can delay fences.

**Cost.** One scan of the membership per input.

**Test.** `PermitTest.RunningMachineLosesItsCatchUpWhileItsNameIsAMemberAtAnotherAddress`.
