# N119: without the agent, a SYN that meets a server's old connection gets no answer

**Found by** an independent tester, a model. After a host's reboot and with its agent dead, 176 of 200 connections had neither an answer nor a
refusal within 4 s.

**Cause.** The server answers with an acknowledgment of its old connection, which only the daemon resets. Each further SYN matched the opening flow.

**Fix.** While the daemon is dead, the kernel program marks that flow, and refuses the VM's next SYN as `agent_down`. In two runs, 175 and 176
connections were refused and none was silent. The mark is a flag that an opening flow did not use.

**Rejected.** Passing the acknowledgment to the VM, whose reset would clear the server: it belongs to another guest's connection (P1).

**Cost.** The refusal comes with the VM's retransmission, after 1 s.

**Test.** `OpeningTest.RefusesASynThatHasMetAStalePeerOnlyWhileTheDaemonIsDead`.
