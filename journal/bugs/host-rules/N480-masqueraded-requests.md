# N480: the host masqueraded a VM's requests to the NAT (fixed)

**Found by** the first test of the CNI plugin after `bridge` or `ptp` with `ipMasq`.

**Symptom.** A VM on the `gateway_port` path had no connectivity if a `MASQUERADE` or `SNAT` rule matched its address. With
`br_netfilter`, that rule alone selects the path.

**Cause.** The request passed the host's `postrouting` chains, and reached the NAT with a source that the VM had not declared.

**Fix.** The agent's NAT chain at priority -199 translates each request's source to itself, so the host's chains are not
consulted. It exists only while the host's rules track connections, because it would turn that on.

**Test.** `test_host_firewall_applies_and_masquerading_does_not`.
