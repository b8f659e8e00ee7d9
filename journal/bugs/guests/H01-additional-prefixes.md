# H01: `additional_prefixes` get no replies, no ARP answer and no path MTU errors

**Found by** independent testers, all models, in three cases.

| Case | Cause | Fix |
| --- | --- | --- |
| Replies went to MAC address zero. | Only an IPv4 packet from `address` gave the MAC address. | ARP gives it too, and the agent asks for it. A frame from a prefix does not, because a container may have its own. |
| Connections from a secondary address failed with "No route to host". | Linux asks for the next hop from the packet's source, which the agent ignored. | It answers the declared prefixes, also those that are added later. |
| A download behind a small link inside the VM hung. | An ICMP error had to come from the quoted destination. | It may also come from the VM's `address`. |

**Cost.** A guest that does not hold its `address` gets an ARP request for each batch that it sends.

**Tests.** `test_guest_that_sends_only_from_an_additional_prefix_gets_replies` in `tests/cluster/hosts/test_attachment_recovery.py`,
and `ForwardingTest.VmReportsErrorsForItsAdditionalPrefixFromItsOwnAddress`.
