# N691: the differential test failed if two connections shared a port

**Found by** a model: once in 157 runs of one seed. The first suspects, busy CPUs and the time budget of `CollisionDetector`, were not the cause.
A run used at most 11 ms of that budget's 100.

**Cause.** The seed has a stale SYN-ACK whose acknowledgment number lies in the window of another live connection of the VM. If both connections have the same
public port, an agent rightly takes that for a collision, and sends no reset. The two agents choose different ports, so at times only one of them did.
Other seeds have such segments too.

**Fix.** For that one packet, the test changes the public address of the other connection's record. Every packet is still sent and compared. The product is unchanged,
and `tests/agent/nat` covers collisions.

**Evidence.** With the shared port forced, 3 of 3 runs failed with the reported bytes, and 12 of 12 passed with the fix. Unforced, 661 of 661 passed, of which 4 had the collision.

**Cost.** A scan of the tables for each inbound segment.
