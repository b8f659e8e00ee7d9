# N19: neighbours inside their floors took the reserve

**Found by** an independent tester (a model). With ten crawlers on a gateway, and 340 neighbours at 44 live connections each, 3 to 4% of the light VMs' connections were refused.

**Cause.** A VM asked for 12 ports and a burst above its busy ports even in a short pool, so 75 neighbours took a second block from the reserve without needing it.

**Fix.** In a short pool, a VM inside its floor asks for no headroom.

**Cost.** There, the first connection above the floor waits for a grant.

**Test.** `DemandTest.VmInsideItsFloorAsksForNoHeadroomInAShortPool`. In the reproducer, no light VM or neighbour is refused (one run).
