# N544: a network that replaced a VM's got its replies

**Found by** an independent tester (a model), before any release. The central process was down, and the new network had the same addresses.

**Cause.** The old port still existed, so its address set passed the ACL, and the router forwards by address.

**Fix.** Policies pass replies only to the router ports that the connector knows, by name, MAC address and subnet. A VM whose address a static route leads elsewhere is not served.

**Test.** `test_vm_on_a_replacement_network_gets_no_reply`.
