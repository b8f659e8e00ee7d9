# N187: a stall of BIRD failed the tests of a border's ICMP errors (test only)

**Found by** an independent checker, a model, after the tests' BFD interval had returned to 15 ms. With BIRD stopped for 200 ms, the test failed 2 of 2 runs. It passed at 100 ms, and without the stall.

**Cause.** A stall of over 75 ms resets BGP for 2 s, and these tests send one probe. Other tests' borders [cause such stalls](../borders/N76-border-start-resets-bgp.md) when they start.

**Fix.** The three cases have the mark `exclusive`, and run alone with unchanged limits. That adds about 30 s to the tests.

**Cost.** About 30 s more for the tests, and none in the product.
