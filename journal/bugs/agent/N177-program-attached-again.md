# N177: a change of the gateway detaches each VM's program

**Found by** an independent tester, a model. After one `apply` had changed 100 VMs of a host, the agent was killed, and 4 to 30 of their new flows passed nothing.

**Cause.** Each new attachment removed the interface's link and created another. One thread did so for one VM after another, and each step waited for RCU.

**Fix.** A detached VM's program stays for 3 s, in which it takes no frame. An attachment in that time reuses the link.

**Limit.** New VMs still get their links one after another, and `--wait` does not cover that.

**Cost.** A deleted VM's interface runs the program, which takes no frame, for 3 s longer. Each detachment scans the agent's links. Neither time was
measured.

**Test.** `TcxLinkTest.AttachmentCancelsADelayedDetachment`.
