# N490: the borders of a zone that was cut off attracted replies every few seconds

**Symptom.** With 156 hosts, and one of three zones cut off but still connected to the router, the other zones' set-up p99 was 1 s in 6 of 15 seconds.

**Cause.** A border estimated its reach from 51 echoes to random hosts. With a third of them reachable, about one estimate in fifty reached half, and
the border announced itself for 200 ms. Tests had at most 16 hosts, which every round covers.

**Fix.** Once a border has seen a minority for four rounds, it needs 75% of three rounds, or a majority of 32. A host then also counts only once in a round:
late answers can turn three hosts of seven into a majority.

**Test.** `EchoWindowTest.AThirdOfTheHostsNeverPassesForAMajority`.
