# Independent review before 0.1.0

The changes from 0d7db0b to c478bd9 were read for misdelivery, lost flows, crashes and port leaks, and each
changed checker was compared with its predecessor.

## A probation ended while no border had the lease: fixed

An agent can get a grant while all borders are cut off from the controllers. They keep dropping the block's
packets, so the probation (S11) saw silence and ended. In an address transfer, 1,010 datagrams reached the next
tenant once the borders caught up, and none with the fix (one run each).

| Option | Outcome |
| --- | --- |
| Pause the expiry clock while borders lag | Rejected without building. It would also stop the holds of all other blocks. |
| Each heartbeat restarts the probation until a forwarding border reports the lease's revision | Built. A probation normally grows by at most one heartbeat (1 s). A `reuse_delay` below the heartbeat is not covered. |

## Found by reading, and not changed

- A tunnel socket that loses a datagram in every 100 ms stops the host's one expiry clock. TCP holds then do not
  end either, so the host's port use grows until the loss stops. Separating TCP needs a second clock.
- `choose_chunk` subtracts recalled blocks in probation from the usable ports, which do not include them. During
  a recall, UDP above a floor can therefore be refused early, until those probations end.

Both were fixed afterwards: datagram holds have their own clock, and the ready ports are counted among the active ones.

No fault was found in the growth of the kernel's table, the border's send deadline, the split log reads or
`RecoveryPeers`.

## Checkers

| Change | Compared with its predecessor | Shown to fail by |
| --- | --- | --- |
| Audit: the late packet limit | Was weaker for a flow with two bindings: the silent one exempted a misdelivery on the live one. Corrected, and now stricter. | That case, now planted |
| Audit: the other checks | Stricter, except that P4 now starts at a flow's first reply, and a floor has longer to return after an address move. | A planted violation for each check |
| Audit: address transfers | New | The fault above |
| Simulation: streams | New. A stream stops when its holder misses two packets for any reason, so it cannot find the fault above. | A build without probation, at seed 323 |
| `TestRegion::lease_blocks` | The same without probation. It accepts any surplus in probation, whose size `ProbationGrantTest` checks. | One extra block per grant: 44 failures |
| Differential test | Stricter: it also compares quoted packets, and grows the table. | Not tried |
| Table growth | New | Removing the tail call, or the exclusions |
| Both daemons paused | As strict for forwarding, and the transfer now always follows the router's withdrawal. | Killing the border instead: 3 of 3 failures |
