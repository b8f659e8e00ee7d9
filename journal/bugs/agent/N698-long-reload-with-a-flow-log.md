# N698: a reload with 100,000 logged flows can pause for seconds (open)

**Found by** [a measurement](../../decisions/flow-counts.md#measurements) at a load average near 100: two of eight reloads paused for 394 and 3,570 ms, and the others for 85 to 101 ms.

**The cause is unknown.** One candidate, by reading: `export_state` formats the log's queued events while the agent forwards nothing. The queue keeps filling during the writer's last batch,
with up to 32,768 sums, or 65,536 events in all. At the rate of the first version, about 5 µs each, that could explain the shorter pause, but not the longer one. A stall of the machine could explain either.

**Tried.** Keeping due sums in their buffer once a reload has asked the writer to pause. In alternating runs on a busy machine, the pauses were 63, 88, 61 and 77 ms with that change,
and 80, 106, 85 and 77 ms without it. No long pause occurred with either, so the change was not kept.

**No test.** The pause is rare, and depends on the machine's load.
