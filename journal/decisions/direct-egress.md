# Direct egress

The border's lease check is what makes a fence work: a revoked host can keep sending, and its packets die at the border.
Direct egress removes that check, so the host has to stop by itself, and the question was what tells it that it may continue.

- **A permit from the controller** would end all traffic, or at least all direct traffic, in a control plane outage, and would put 3,000
  requests a second on the leader. The borders already know every revocation and already exchange probes with the hosts.
- **A permit that only says "you are alive"** is not enough. A host whose one lease was revoked would go on using it under the
  permit of its other leases. The request therefore names the host's revision, and the host asks only when the flows of withdrawn
  leases have ended. Without that comparison, the deterministic simulation finds a fenced packet.
- **A border that has loaded a snapshot** does not know when each host was last revoked. It asks every host for the snapshot's revision.
  The price: a border that restarts during a control plane outage may give no permit to a host that is behind it. That host
  uses the tunnel, or another border's permit.

The kernel program compares the permit's deadline with its clock for each packet, so a paused or dead agent falls back to the tunnel without
anyone's help. I had planned to detect a fabric that filters public sources from the replies that VMs fail to get. The hosts' address
probes, built for dead router paths, gave an active test for nothing: the same packet, sent through the fabric.

`models/border_permits.pml` has the protocol, and six counterexamples for versions with one rule removed.
