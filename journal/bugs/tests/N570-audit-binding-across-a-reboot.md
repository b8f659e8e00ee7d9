# N570: the audit took a flow's two bindings around a reboot for one

**Symptom.** `check_tuple_reuse` failed once in CI: a TCP flow seemed to keep its tuple for 2 s while another flow of the same VM used it.

**Cause.** The host rebooted in between, which erases its flow table, and got its block back. Another flow used the tuple and closed. The first
flow's next packet then opened a new flow, by chance on the same port. The audit keyed a binding by flow and public endpoint, so it merged the two.

**Evidence.** CI's record was gone. Of 25 reboots with a paused border, 4 flows got the same endpoint again, and one gave this violation: an ICMP flow
had the ports 25880, 25919, 25885 and 25880, with a reboot before each change, and another flow had 25880 during the second. The NAT was right.

**Fix.** A reboot of the VM's host starts a new binding. The same overlap is still rejected without a reboot, after another host's reboot, and if the other flow
is live when the first one resumes. A revocation needs no such rule: a flow that sends before its block returns gets another block, or is refused and ends.
