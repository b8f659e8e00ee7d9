# N221: after a restore, a replacement under a partitioned border's name completed the fence

**Found by** an independent tester, a model, as a gap in the fix of [N115](../borders/N115-border-replaced-under-its-name.md). One of two borders was partitioned together with a host. After a
restore or a forced cold start, `apply` accepted a spare machine's address for its name. The fence completed, and 3 to 9 of 1,000 replies reached another VM.

**Cause.** Addresses were bound only while the witnesses were established. A RevokeAll resets those, and establishing them again needs the partitioned border.

**Fix.** A RevokeAll keeps the binding, in a new field of the witness marker. A restore takes the binding from the state that it replaces, not from the backup. A
restore into a new cluster therefore binds nothing, even if it is repeated.

**Limit.** Nothing is bound if neither the controller nor a reporting border has the replaced state, if that state is older than the backup, or if a controller of an
earlier release takes the restore or leads. The operator must then stop the borders that the controllers cannot reach.

**Cost.** After a restore into the same cluster, readdressing a border takes a deletion and a new declaration, as at any other time.

**Tests.** `BorderAddressTest.AddressStaysBoundAfterForcedColdStarts`, `RestoreRouteTest.BindsAddressesOnlyIfTheReplacedStateHasBoundThem` and
`EmptyControllerBindsAddressesOnlyIfABorderHasTheReplacedState`. `WrongAddressDoesNotBindAfterAForcedColdStart` expected the bug: it now starts before any address is bound.
