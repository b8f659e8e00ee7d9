# N124: crawlers that start late use the reserve, and light VMs are refused (open)

**Found by** an independent tester, a model. Five crawlers used the budget, five more started at 40 s, and 50 light VMs at 45 s. About 3% of the
light VMs' connections were refused. With all crawlers starting together none was. No VM inside its floor was refused.

**Cause.** A crawler's first blocks are granted like a light VM's: about 60 of a reserve of 230 in all. The light VMs need 150 to 200, and recalled
blocks return only after their flows and holds, 120 s here.

**Tried.** Without borrowing from the reserve, 494 of 17,917 connections were still refused, against 630 (one run each). A test of the VM's demand
was not built: in a short pool, a crawler's first requests are as small as a light VM's. Evicting flows would break S10.

**Cost.** None while it is open: nothing changed.

**Test.** `test_late_crawlers_leave_the_reserve_to_light_vms`, an expected failure.
