# The idle cost of an agent with the fast path

## Memory

**Problem.** An idle agent took 24.8 MB against a target of 5. The kernel allocates the flow table whole, so
its 20 MiB is fair to count, whether or not the agent maps it. The same fixed size left the flows of a busy
host above 262,144 in user space.

| Option | Result |
| --- | --- |
| Tables behind a map of maps | Not built. It adds a lookup to every packet. |
| **Load a larger fast path in the background, and replace the old one** | Chosen: 3.6 MB. |

The price is 0.8 s of forwarding in user space at each step, with 20 VMs; the detachments and attachments,
which each wait for an RCU grace period, are the likely cause. Attaching first would overlap them, but the old
fast path's cleanup would then reset the socket filters of bridge ports. There are therefore only three steps.

## CPU

The benchmark kept its host alive with ICMP flows, which never enter the kernel's table. With one idle UDP
flow the agent used 0.28-0.30% of a core, because it read the programs' counters every 100 ms. After 3 s without
a packet it now reads them only with other events: 0.20-0.21%, on a machine with a load average of 50, and
0.14-0.17% on cores of its own. About
half of that is [probing 16 borders](../decisions/agent-border-probes.md#reply-paths).
