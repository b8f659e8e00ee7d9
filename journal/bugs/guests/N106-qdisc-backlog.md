# N106: replies in a TAP's qdisc reach its next process

**Partly fixed. Found by** a model that read the code, and as N74 by an independent tester, a model. With a `tbf` qdisc and a backlog, the next process on a persistent TAP received
its predecessor's replies, also while the agent ran. Without a qdisc it received none: Linux frees the TAP's own queue at the close.

**Cause.** Linux resets a qdisc when it handles the lost carrier, which it defers by up to 1 s. If the TAP is open again by then, it
resets nothing.

**Fix.** The agent refuses the configuration: a VM is detached, with an error in `diagnose vm` and in `blocknat_agent_unattached_vms`, while its TAP is
persistent and has a qdisc that can delay packets. A TAP drops instead of stopping its queue, so other qdiscs have no backlog: 3,000 frames to a process
that read nothing left none in `pfifo_fast` on Linux 7.3. A TAP that is not persistent, as QEMU and libvirt create it, ends with its qdisc.

The first fix only queried a closed TAP's link, which makes Linux 6.8 and later handle the carrier at once. That remains for a backlog from before the
refusal. It needs a pass between the close and the open, and these other ways to keep the qdisc failed:

| Option | Obstacle |
| --- | --- |
| Change `txqueuelen` twice | Built. On Linux 7.3 the backlog of a reopened TAP stayed. |
| Query the link first in the pass | Built. 2 of 30 reopenings after 50 ms still got replies, against 0 of 30 without it. |
| Set the link down and up | Deletes the host's routes through it, and also needs a running agent. |
| Keep the backlog in the agent | The frame for which the qdisc waits is always in the qdisc. |
| Check the guest after the qdisc | tc and netfilter run before it. A TAP's own filter can be set only through its descriptor, which the guest holds. |

On an overloaded machine with many namespaces, the pass took 20 ms in the median and up to 2.2 s, and with the first fix the tester's script showed
the bug after 3 of 16 closes, with gaps of up to 0.5 s. None of 100 processes that opened the TAP after the pass got a reply.

**Cost.** Such a VM has no NAT, and adding the qdisc ends its flows.

**Still open** for a qdisc that is added while the agent is paused or dead, as with any rule (W35). For an IFB, see N109.

**Tests.** `test_persistent_tap_has_no_nat_while_its_qdisc_can_delay_replies` and `test_agent_empties_the_qdisc_of_a_closed_tap` in
`tests/cluster/hosts/test_guest_replacement.py`. `test_next_process_on_the_tap_of_a_paused_agent_gets_no_reply_from_its_qdisc` is an expected failure that
depends on when Linux last handled a carrier.
