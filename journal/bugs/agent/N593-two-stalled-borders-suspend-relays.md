# N593: two stalled borders suspend relays for 5 s (open)

**Found by** the audit's `degradation` schedule with injected stalls. Two borders were frozen for 226 and 212 ms, 3.1 s apart. A border that then could not reach `host-0` lost its replies for the whole 4 s of the fault.
The run passed only because waits for the routing lock covered 2.4 s of that.

**Cause.** One late probe reply from each of two borders within 5 s counts as congestion for the next 5 s, however promptly they answer afterward. An agent requests no relay during congestion.

**Options.** Forget a border's late reply at its next prompt one, or request relays once no reply has been late for a second. Both also change what agents do while borders are really overloaded, where replies alternate between late, prompt and lost.
Neither was tried: it needs the overload scenarios, at scale too.

**Test.** `RequestsARelayAfterTwoBordersHaveStalledOnce` expects the failure.
