# N220: a reload that did not resume its VMs later used their closed descriptors

**Found by** an independent tester, a model. An agent without an incarnation, whose `declaration` file was empty, was reloaded. It aborted with
`assign: Bad file descriptor` at the first update from a controller.

**Cause.** The device manager kept the numbers of the inherited descriptors until each VM was attached, but the process closes them once the daemon has started.
A VM that neither the checkpoint nor the stored declaration had was attached later, with numbers that were closed or reused.

**Fix.** The daemon discards the numbers when it has attached the VMs that it knows. Any other VM gets a new port.

**Cost.** None. Such a VM has no flows, and the packets in its old port were lost before as well.

**Test.** `test_vms_that_a_reload_did_not_resume_get_new_ports`, in which the agent aborts without the fix.
