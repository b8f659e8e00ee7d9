# Local clusters that leave nothing behind

**Problem.** The demo, the simulator and every process test start a cluster of real daemons. Several run
at once, the launcher may be killed with SIGKILL, and the simulator must not need root.

| Need | Rejected | Chosen |
| --- | --- | --- |
| Clusters side by side | Free ports per node: racy, and no test would use the default ports | Each cluster claims a /16 by binding an abstract Unix socket, which the kernel releases at death |
| Daemons end with the launcher | PID files: IDs are reused | `PR_SET_PDEATHSIG`. It fires when the parent *thread* ends, so one long-lived thread starts every daemon |
| Namespaces end with the launcher | `ip netns add`: its mount outlives every process | Unnamed namespaces, held by descriptors |
| Servers started by `dev exec` end too | A cgroup: needs delegation in containers | A reaper process that waits for the launcher's socket to close. It keeps each namespace open, because a freed namespace's inode number is reused, perhaps by another cluster |
| Underlay | Loopback, as in the stand-in | A namespace and a veth per node, so that tc programs, MTUs and firewalls behave as in production |
| Router liveness | The launcher edits routes when it kills a border: detects nothing | Polling each border with BFD's timing; BIRD can replace it |

`dev up` of the default region took 1.7 s (one run, on a shared machine).

**Failure.** The first run lost every reply. The border gave its TUN device an address with `SIOCSIFADDR`
and `SIOCSIFNETMASK`; the second call deletes and re-adds the address, and removing a device's last
address flushes its routes. It would have deleted an operator's routes too. It now uses netlink.

## Starting 100 hosts with 20 VMs each

The start took 204 s, and the target is 20 s. Each VM cost three `ip` processes in sequence, about 17 ms on a busy machine. Loopback is
now set up in the launcher, and 16 threads connect VMs: 15 hosts took 4.0 s instead of 8.1 s (one run each, on three busy CPUs).

On an idle 32-core machine, 100 hosts now take 54 s, in one run: 14 s until the first agent starts, 7 s to start the agents, and 31 s until
all are ready. `dev down` takes 28 s. The last two were not profiled. They come to 15 ms a VM each, which suggests the RCU grace period that
attaching or detaching a program takes under the routing lock, which all namespaces share.
