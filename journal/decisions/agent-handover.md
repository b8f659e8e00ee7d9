# Live handover by execve

**Problem.** An upgrade must keep flows, and an incarnation may pass only from a running process
(S0). Two processes that use one incarnation at the same time could bind one tuple twice.

**Options.** Only the second was built.

1. A second process receives the state over a Unix socket. That needs a commit protocol for either
   side dying midway, and the service manager must follow a change of PID.
2. The process executes the new program, with its state in a memfd and its sockets left open. The
   kernel guarantees exclusivity; the PID and the lock stay. The weakness is that the old process is
   gone when the new one fails. A `--check` run beforehand and a re-execution of the old program
   afterwards cover everything except a crash.

**Measurements** (shared machine, 20 VMs, 10,000 flows):

| Version | Pause |
| --- | --- |
| User-space path | 23 ms |
| Fast path closed by execve, loaded before the import | 737 ms |
| Fast path detached before, and loaded after, on another thread | 29–39 ms |

The kernel released one tcx link per VM inside execve, so the second row grew with the VM count and
would have passed 2 s on a large host.

**Wrong guesses.**

- Asio does not set close-on-exec. The successor inherited the old metrics listener and could not
  bind. Now every descriptor that is not listed is closed.
- The first rollback read the configuration file again, so a bad option that passed `--check` would
  have failed both programs. The state now carries the predecessor's effective options.
- The import replays waiting packets, and did so before the VMs' ports were open. The deterministic
  simulation found it.

**Not done.** The rest is 1 µs per flow of protobuf and rehashing. Passing the tables as shared
memory would remove it, but would freeze their layout across versions.

**Counters.** The snapshot first had no per-VM counters, so a reload erased the refusals that
`blocknat diagnose vm` explains. They are now carried by reason name, so that reasons can be added.
