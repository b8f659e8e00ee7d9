# N90: an agent that died during a change of borders left flows without a next hop

**Found by** a model that compared the code with commit 967fd65.

**Cause.** A newly selected border's route was empty until another thread had looked it up, which can wait for the
kernel's routing lock. Its packets went to the daemon meanwhile.

**Fix.** The best selected border with a known route substitutes until then. If every selected border is new, none can.

**Cost.** None.

**Test.** `BorderRoutesTest.EveryRouteStaysUsableWhileANewBorderIsLookedUp`.
