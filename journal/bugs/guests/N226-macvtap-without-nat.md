# N226: a VM on a macvtap had no NAT and no error

**Found by** a model that read the code. Three of three datagrams written to a macvtap were lost, and `diagnose vm` found no problem.

**Cause.** A macvtap transmits its guest's frames through its lower device. The agent reads only the frames that a VM's interface receives.

**Fix.** The agent refuses a macvtap, which was never among the documented interface types. `diagnose vm` gives the reason.

**Cost.** None.

**Test.** `test_macvtap_is_refused_with_an_error`.
