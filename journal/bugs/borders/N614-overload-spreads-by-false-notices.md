# N614: one saturated border overloads the others (open)

**Symptom.** Three runs toward 1.5 million connections/s on separate machines established a tenth to a third fewer than offered, and had not recovered when they were stopped 10 to 20 s later.

**Cause**, from the metrics of one of them. A border's machine lost up to half its CPU time, and its probes waited behind data. Peer timeouts rose to 10 to 90 a second at
each border, despite the back-off. Each notice makes every host repeat its unanswered first packets: 1,300 to 2,100 a second, for 500 new connections.
With the guests' retransmissions, outbound packets rose by 40 to 95%. Nothing was refused, because the queues were in the simulated switches, which no node sees (N420).

**Not fixed.** "False alarms need no budget" in `RepeatSchedule` is wrong near saturation. A budget of repeats per host, or none while the agent assumes congestion, is the next thing to try.
The switches queue up to 250 ms, so real NICs may behave differently. There is no test.
