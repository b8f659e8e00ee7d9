# N225: the agent's TAP ignored `--vm-mtu`

**Found by** a model that read the code. Under `--vm-mtu 8000`, a `tap:` VM's echo requests of 7,000 bytes got no reply, on both packet paths.

**Cause.** The TAP had Linux's default MTU of 1,500, so its bridge dropped larger frames.

**Fix.** The agent raises the MTU of a TAP that it has just created to `--vm-mtu`.

**Cost.** None. A TAP that exists already keeps its MTU, which the operator may have set.

**Test.** `test_tap_of_the_agent_passes_packets_of_the_vm_mtu` fails without the fix.
