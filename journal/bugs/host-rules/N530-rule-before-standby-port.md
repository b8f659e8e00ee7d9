# N530: a rule was bypassed while STP blocked the VM's standby port (fixed)

**Symptom.** A bridge rule that was added within twice the forward delay of a VM's attachment applied only after that time, 30 s by default.

**Cause.** The VM kept its previous path until its gateway port forwarded. The kernel program had stopped, but the agent forwarded in its place.

**Fix.** While STP, or a bridge that is down, blocks the port that a rule needs, the VM passes no packet and keeps its flows. `diagnose vm` says so.
This needs no BPF.

**Cost.** Any bridge rule in that time interrupts the VM until the port forwards. STP blocks the VM's other traffic for as long.

**Test.** `test_rule_stops_a_vm_whose_gateway_port_waits_for_stp`.
