# N10: ICMP errors about a socket's new SYN are dropped

**Found by** an independent tester, a model: `traceroute -T --sport` showed no hops.

**Cause.** A SYN with a new sequence number on a live flow leaves only its digest, and the quote was compared with the first SYN's numbers.

**Fix.** While that SYN is unanswered, a quote with its digest matches too.

**Cost.** During that time, a forged error for the right tuple passes with a probability of 1 in 65,536.

**Test.** `TcpRecoveryTest.IcmpErrorAboutANewSynOfTheSocketPasses`.
