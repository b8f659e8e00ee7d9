# W16: another guest is accepted as the VM

**Found by** independent testers, all models, in five cases. The tests are in `tests/cluster/hosts/test_guest_replacement.py`.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The next process on a persistent TAP got replies while the agent was dead or paused. | Only a running agent noticed the close. | The watch below. | `test_next_process_on_a_persistent_tap_gets_no_reply` |
| A new `gateway` unpinned a `vnetN` VM. | The pin was keyed by the attachment ID. | The pin passes to the next attachment with the same UID and interface. | `test_vm_keeps_its_pinned_guest_when_its_gateway_changes` |
| A silent guest was not pinned before a reboot. | Only an IPv4 packet to the gateway pinned. | Any ARP message pins, and the agent asks for one. | `test_guest_that_sends_nothing_is_pinned_before_a_reboot` |
| On a host without controllers, another tenant's guest left through a deleted VM's gateway. | The declaration was outdated. | A new device's guest with another MAC address waits for a controller's answer. | `test_host_without_a_controller_accepts_only_the_previous_guest` |
| The same, after a guest that had sent nothing. The first fix missed this, which was the tester's own case. | There was no MAC address to compare. | Any successor needs an answer from the last 3 s. | `test_host_without_a_controller_accepts_no_successor_of_a_silent_guest` |
| A clone took over a `vnetN` VM. | See below. | None is possible. | `test_clone_of_a_guest_without_a_label_is_refused` in `test_guest_labels.py`, expected to fail |

## The watch

It is ported from commit 967fd65. Reading the carrier counters in the program, or `bpf_fib_lookup`, needs a GPL-compatible
license. A filter on a netlink socket ends with the process. Instead the TAP gets a neighbor entry, which Linux removes when the
TAP is closed, and a pinned raw tracepoint program sees that. It reads no kernel memory: a second tracepoint reports the entry's
address when the agent adds it.

An agent without BPF has no watch, and after a short pause its packet thread ran before the reconciler. `TapMonitor` therefore checks
the link notifications before each batch of replies, which costs such an agent one `epoll_wait` a batch. Its test is
`test_resumed_agent_without_bpf_delivers_no_queued_reply_to_the_next_process`.

## Guests that cannot be told apart

After a restart, the VM's own guest appears as a new `vnet0` with the pinned MAC address and the VM's IP address. A clone presents
exactly the same device and frames, so any rule that accepts the first accepts the second. Refusing both would end the NAT of every
`vnetN` VM at its guest's first restart. The same holds for a guest that never answered ARP, of which nothing was ever seen. Either
successor gets no reply of its predecessor, because the flows end with the device. Only the hypervisor knows the difference, and an
alternative name, as the libvirt hook sets it, passes that on.

## Not covered

- A daemon without BPF that is stopped between its check of the guest and its `write` still sends that one batch. See N81.
- In the first 3 s of a partition, the successor of a guest that sent nothing is accepted. Waiting for a new answer would delay the
  first packet of every guest whose device has just joined its bridge. The successor gets no old reply.
  `test_host_that_has_just_lost_its_controller_accepts_no_successor_of_a_silent_guest` is expected to fail.

## A power loss after a change of the gateway

If `declaration` had the new attachment ID and `guests` did not, the VM had no pin after the reboot. Each pinned VM now has a second
record, keyed by its UID, which earlier releases keep as that of an undeclared VM. The test is
`test_pin_survives_a_power_loss_before_a_new_gateway_is_saved`.

**Cost.** While no controller answers, a guest that returns on a new device with a new MAC address has no NAT; otherwise it waits
up to 1 s from the device's creation. A silent `vnetN` guest gets an ARP request every 30 s.
