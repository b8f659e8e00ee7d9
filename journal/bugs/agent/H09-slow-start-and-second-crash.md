# H09: a slow start, or a second crash, stops the kernel path

**Found by** independent testers, both models. With a slow disk, a restarted agent lost all packets from 2 s after its start. If it
died before its programs were loaded, bridged VMs could send nothing.

**Causes.** A timer detached the predecessor's programs whether or not the interfaces had been looked for. On a bridge port, the new
agent gave the frames to its own socket until its programs were loaded, and that socket died with it.

**Fix.** The timer waits for each VM's first update. The socket filter of bridge ports is pinned, so a successor gives it to its
socket at once, and the predecessor's program keeps the frames. The first version did so only until its own programs were loaded, and
the tester's script still failed in 2 of 5 runs under load: the attachment can come after the load, and has the same gap.

**Cost.** One more pin. The first restart after an upgrade has no pinned filter, and behaves as before.

**Tests.** `test_programs_continue_while_a_new_agent_waits_for_its_disk` and
`test_bridged_vm_survives_crashes_before_the_programs_are_loaded` in `tests/cluster/hosts/test_attachment_recovery.py`.
