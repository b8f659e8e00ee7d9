# N145: a relay that outlasted its cut lost replies for 3 s

**Found by** the audit's `degradation` schedule, in three of twelve runs within the whole suite: up to 2.93 s of lost replies, against P4's 2 s.

**Cause.** A border relays for 3 s after the host's last request. Its link had recovered, and the border that it relayed through then lost the same host.
The agent asked for a relay only for that second border. Since N72 any ranked border can be the relay, so the fixed schedule can meet this case.
The first guess was congestion, but the router's capture showed that the recovered border had lost the replies.

**Fix.** When a border falls silent, the agent also sends checks for each border that may still relay, which moves those relays to a working border. Ending a relay
at the first direct answer was rejected: on a lossy link it would stop and start.

**Cost.** Up to 12 more checks for each such border, whose relay lasts 3 s longer.

**Test.** `BorderSelectionTest.RedirectsARecoveredBordersRelayWhenAnotherBorderFallsSilent`. With the fix, the schedule passed 24 of 24 runs, with at most 1.2 s lost.
