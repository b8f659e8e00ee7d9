# N204: a reload lost a `tap:` VM's packets

**Found by** an independent tester, a model. A guest sent 40,000 datagrams/s with segmentation offload, and reloads that paused the agent for 30 and 68 ms lost
862 and 1,723 of them. A guest on a veth lost none.

**Cause.** The agent's TAP had Linux's default queue of 1,000 frames. A packet socket holds 8 MiB.

**Fix.** The agent raises the TAP's `txqueuelen` to 4,096 when it opens the device.

**Cost.** The queue of a stalled agent can hold four times as much: 256 MiB for a guest that sends only frames of 64 KiB.

**Not covered.** The tester saw the loss in no counter, and an overflow during a reload is still not counted (N227). A TAP that an earlier release has opened
keeps its queue length until the agent opens it again.

**Test.** `test_tap_of_a_paused_agent_queues_as_many_frames_as_a_socket`, which lost 2,003 of 3,000 frames without the fix.
