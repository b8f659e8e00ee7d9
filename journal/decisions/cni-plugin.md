# The CNI plugin

## Problem

A runtime reuses container IDs, addresses and interface names. It loses a DEL when its host crashes, calls a plugin for many
containers at once, and cannot stop a pod whose DEL fails. No reply may reach a later container, and no VM may stay declared.

## Identity and state

| Option | Result |
| --- | --- |
| `guest_id` from the container ID | Rejected. After a lost DEL, a container with that ID would inherit the VM, with its gateway, until the new declaration arrives. |
| A file per attachment, and a queue of deletions | Rejected. It needs locks and syncs, and can disagree with the kernel after a crash. |
| A random `guest_id` per ADD, and no files | Chosen. |

The label is set once, before the declaration. A VM whose label is on no device is therefore dead for good, and any call may delete it
without a lock. A second alternative name, a hash of the network, the container ID and the interface, lets DEL and GC find the device.
DEL is safe once it has removed the label, so the rest can run in the background. The rule would delete every running container's VM
if the plugin ran in another namespace or with a copied credential, so it first checks that it has the host's underlay address.

## Routes

| Option | Result |
| --- | --- |
| A tc filter on the host rewrites the frames' destination | Rejected. It needs no route in the guest, but every container would leave the `direct` path. |
| Routes for the complement of the private prefixes | Rejected. About 45 routes exceed one DHCP option of 255 bytes, by which KubeVirt passes them on. |
| Two /1 routes, and the private prefixes through the default route's gateway | Chosen: 8 routes, and none of another plugin changes, so its CHECK passes. |

The next hop is not 169.254.1.1, which Calico uses.

## What failed

- With `ipMasq` and `br_netfilter`, no packet passed: [N480](../bugs/host-rules/N480-masqueraded-requests.md).
- CHECK first read the VM's listed status, which is the agent's last report. It failed in 2 of 19 tests of one run with "the interface is
  being opened". It now queries the agent.
- A tester (a model) sent a suspended container's frames through the host with a packet socket. A filter now enforces the routes:
  [N547](../bugs/host-rules/N547-raw-frames-bypass-the-nat.md).

## Time

`bench.cni.latency`, on 3 CPUs of a busy machine (load 70 to 110), with the whole cluster on them. Each cell has the medians of three runs, in ms.
They predate the filter of N547.

| Call | One at a time | 100 at once |
| --- | --- | --- |
| ADD, first version | 43, 53, 37 | 1,112, 1,504, 1,233 |
| ADD | 38, 56, 46 | 1,153, 883, 1,275 |
| CHECK | 15, 23, 27 | 360, 555, 1,178 |
| DEL | 22, 31, 34 | 844, 832, 424 |
| `bridge` ADD | 14, 26, 21 | 482, 899, 851 |
| `bridge` DEL | 80, 89, 106 | 1,848, 1,866, 1,768 |

The longest step in a trace of the first version was the close of the ARP probe's packet socket: 28 ms for an RCU grace period. The
background process now closes it, and the credential is loaded once instead of twice. The expected gain does not show above this
noise. A later trace had 7 ms of start-up, 10 ms for the labels and TLS, and 14 ms for the commit and the agent. 100 calls are bound by CPU: about 18 ms
each in the plugin, 6 ms in the agent and 3 ms in the controller.

Besides libcni in the tests, containerd 1.6.20 (`ctr run --cni`) ran a container that connected through the NAT.
