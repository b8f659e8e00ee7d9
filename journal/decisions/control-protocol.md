# The control protocol

## Problem

An agent may learn of a lease only when it is durable (S2) and installed on the live borders. Any
controller must be able to serve any agent, also right after a restart, without resending its state.

## Decisions

These were decided by reasoning, not by building the alternatives.

- **Borders connect to every controller.** The first plan had one session per border, with reports
  forwarded to the leader and a watermark published by it. With 48 sessions instead of 16, every
  controller computes the watermark from the same reports. That removes two hops from a grant, a paused
  follower no longer cuts off borders, and a cold start has its witnesses on every controller. The cost
  is three times the reports.
- **One watermark for "durable" and "usable".** A separate usable flag per lease would need a second
  update per grant and a state in the agent. The price is that a frozen border delays API calls too,
  once, by 200 ms.
- **Two copies of the state**, at the head and at the watermark. The leader applies records to the head
  while it plans, so requests in one batch see each other, and rebuilds the head after a conflict. An
  undo log would save about 110 MB at region size, but every record type would need an inverse.
- **Content digests, not revisions, decide what an agent lacks.** A per-host revision would have to be
  stored in checkpoints and bumped by indirect changes such as a lower floor.
- **The leader keeps no demand.** It plans each request once and forgets it; the agent repeats what is
  unmet. A takeover then has nothing to recover.

## What went wrong

- The Spin model of the store showed that reading border revisions is not enough for a cold start: a
  paused leader can complete its watermark with those borders afterwards. Borders now promise the new
  epoch, and the watermark ignores a border that has.
- The first membership rule ran the rounds over the new members. The model showed that a removed border
  must take part, or it can restart from a lagging peer and forward forever.
- The deterministic simulation found that deleting and redeclaring both of two borders left the
  membership stuck. A redeclared name now replaces its old member in one step.
- An apply of 60,000 VMs blocked the leader for longer than the 500 ms takeover timeout on a loaded
  machine. A follower took over and the apply failed. A longer timeout would slow every failover, so the
  leader announces a 4 s grace period before a large command.
