# N500: the simulator reported a VM's eviction of its own idle UDP flow as `double_bound`

Two runs of the whole region reported 190 and 69 violations. The only recorded example was a UDP socket that took the tuple of a flow of the same VM,
which had been idle for 36.6 s.

`scenarios/ports/idle-flow-eviction.yaml` reproduces that with two VMs on a full address: 6,698 reports, the first at 30.018 s. The NAT was right, since a VM
that is out of ports may [evict such a flow](../../../docs/flows.md#how-a-vm-reuses-its-own-ports). The checker lacked the rule.

It now accepts a takeover only by the same VM, for UDP or ICMP, after 30 s of silence, and if the VM had no reply or sent for at most 2 s. The same run then reports
none. `VmMayEvictOnlyItsOwnShortDatagramFlowAfter30Seconds` plants a violation of each condition. The kind of the other 258 reports was not recorded.
