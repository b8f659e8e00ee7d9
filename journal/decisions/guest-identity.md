# Binding a VM to its guest

**Problem.** A declaration named an interface, and libvirt numbers `vnetN` in the order of creation. After a
crash, two guests with 10.0.0.5 swapped names and each left through the other tenant's gateway. The hook could
not repair it: each of its two applies conflicted with the other stale declaration.

## For the hook

| Option | Result |
| --- | --- |
| One atomic apply for the whole host | Ends the conflict, but the guests are wrong until a controller answers. |
| A `mac_address` field in the VM | A guest can forge its MAC address, clones share one, and 0.1.0 nodes would ignore the field, so it needs a feature gate. |
| The TAP's own address, `fe:` plus the guest's | Cannot be forged, but clones share it. |
| **An alternative name, hashed from the domain's UUID and the NIC** | Chosen. It dies with the device, needs no new field, and is set in the `started` hook without a controller. Names no longer collide, so each VM is applied alone, and one invalid guest blocks no other. |

libvirt runs no `qemu` hook for a hot-plugged NIC, and kills a running guest if the `reconnect` hook fails.
The hook therefore leaves one watcher per host, and catches every error. Each call replaces the watcher, which
avoids lost wake-ups and picks up a new script. A test with a real libvirtd showed that hooks do not inherit its
environment, apart from a few variables such as `PATH`.

## For manifests that say vnet0

They have no identity, so the agent trusts the first guest and pins it on disk. Pinning every name would break
a guest that legitimately changes its MAC address; only automatically numbered names are pinned. Following a
pinned address to its new device would keep both guests online, but misattributes clones, so the agent refuses.
`fe:` alone is no sign of libvirt: one random address in 64 starts with it.

Three things were wrong at first:

- The pin was written after the first packet was forwarded. A test that cut the power at once found the swap
  again under load. The first batch now waits for the write.
- Refusing the other guest's frames also hid the station change that used to end the flows, so on a persistent
  TAP it could read its predecessor's replies. A refused frame with the VM's address now ends them, as does the
  TAP's loss of carrier.
- With the agent dead, its program kept delivering those replies. It now disables the port by itself, and the
  successor ends the flows.

Not solved: a guest that never sent a frame and has no libvirt address before a reboot, two guests with one MAC
address under `vnetN` names, and a silent new process on a persistent TAP while the agent is dead.
