# N686: a busy socket kept its mapping on a slice that a migration had left behind

**Found by** a reviewer, which is a model, in the code.

**Cause.** Each new flow of a socket refreshes its mapping, also one that then gets another port because the mapping's slice is a draining alias. A socket that contacted a new peer every 30 s
therefore stayed unmapped after its own flows on the slice had ended, for as long as any other connection kept the move open.

**Fix.** The sweep removes a mapping on a draining alias with its last flow, whatever its age.

**Test.** `MappedSocketLeavesTheSliceWithItsLastFlow`.
