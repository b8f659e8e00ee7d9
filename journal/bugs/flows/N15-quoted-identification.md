# N15: an ICMP error quotes the NAT's IP identification

**Found by** an independent tester (a model). It shows with a packet above 576 bytes without DF, and matters to probes
that match errors by identification.

**Cause.** The NAT replaces that identification, so that no receiver splices the fragments of two VMs, and kept no
mapping.

**Fix.** Both packet paths record the VM's own identification in a ring of 15 entries, and the agent restores it in a quote. The ring fills
padding of `VmState`, where 0 means no entry, so the layout's version stays. An entry has a tag of the flow, because destinations can get
the same identifications.

**Limit.** An error that arrives after 15 further such packets of the VM still quotes the NAT's value, and so does one for a later segment
of an offloaded packet. A larger ring needs a new layout.

**Cost.** One hash and one store for each packet that gets a new identification, and a search of 15 entries for each error that quotes one. The time
was not measured.

**Tests.** `test_icmp_error_quotes_the_identification_of_a_fragmentable_packet`,
`IcmpTest.RestoresTheIdentificationsOfTheLastFragmentablePackets`.
