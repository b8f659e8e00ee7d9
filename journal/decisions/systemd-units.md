# The systemd units

Fixes N261.

**Problem.** No test had run the units under systemd. A tester, a model, did. With `Type=exec` and `ExecReload=kill`, a start or
a reload succeeded whatever followed, and `ProtectSystem=strict` made a chosen state directory read-only.

| Part | Choice | Rejected |
| --- | --- | --- |
| Start | `Type=notify`. A daemon is ready once it listens and its event loop runs. A missing configuration fails too. | Waiting for `/readyz`: the first controller of a new cluster has no quorum, and a node is not ready before it is declared. |
| Reload | `blocknat-agent --reload PID` waits on a socket in `/run/blocknat` for the outcome. | `Type=notify-reload` needs systemd 253, and has no failure. The metrics port can change in the reload. |
| Notifications | A datagram of our own that never blocks. | `sd_notify` blocks on a full socket, here in the packet thread. |
| Watchdog | 10 s and `SIGKILL`, for the agent only. | A border's fast path stops by itself, and a controller's peers take over. |
| Stop | `KillMode=process`, so that the [guard](absent-agent.md) remains. systemd logs it as a left-over process at the next start. | A unit for the guard would be a second way to start it. |
| State directory | `cluster init` and `join` write a drop-in. | `ProtectSystem=full` would weaken every controller's sandbox. |
| AppArmor | The manual has the rule for a CLI in `/usr/local`. | Starting it through `/usr/bin/env` would evade the profile. |

The manual now also lists BIRD's ports, and the sandbox of `fence-command`.

**Test.** `tests/cluster/operations/test_systemd_units.py` installs the package on Debian's kernel and systemd, under QEMU's software
emulation. It took 114 s on a busy machine, and 96 s more to create the disk, which is cached.
