# N216: a VM that named the host's underlay device removed the inbound fast path of every VM

**Found by** an independent tester, a model, that declared a VM with `interface: eth0` and rebooted the host. A pause of the agent then lost every reply of another VM (AG2), also after the first VM's deletion.

**Cause.** An interface has one program. The VM's outbound program replaced the inbound one, which is attached only once.

**Fix.** The agent refuses the interface that has the underlay address, and `diagnose vm` says why. With that address on `lo` or a dummy device, it refuses the interfaces of routes through a gateway, except TAPs and
veths, because a host may route through a guest. The fast path also neither attaches nor detaches a VM's program on an interface that has the inbound one. That covers a route that appears after the VM.

**Limits.** A physical port of the underlay's bridge is not refused, because it looks like a VM's port. No test has a routed host.

**Cost.** One more list of the host's addresses in each pass over the interfaces.

**Test.** `test_vm_on_the_underlay_device_is_refused_and_replies_stay_in_the_kernel` fails without the fix.
