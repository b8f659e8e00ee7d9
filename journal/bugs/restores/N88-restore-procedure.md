# N88: the restore into a new cluster left the old controllers in place

**Found by** a model that compared the code with [the abandoned tree](../../reviews/abandoned-tree.md).

The procedure erased only borders and hosts, and `cluster init` refuses a machine that already belongs to a cluster.

**Fix.** Its first step includes the controllers. Only the manual changed, so there is no test.

**Cost.** None.
