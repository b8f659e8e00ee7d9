# N115: a replacement under a partitioned border's name completed a fence

**Found by** an independent tester (a model). With two borders, one was partitioned together with a host. A spare machine
got its name and a new `underlay`. The host's fence completed on the spare's report, the old machine kept forwarding,
and 20 to 28 of 1,000 replies reached another VM.

**Cause.** Fence rounds know a border by name, and a new address needed no membership change. Refusing the declaration
alone would not help, because the spare reports before it.

**Fix.** `apply` refuses another address for the name of a present or leaving member. A process does not catch up while
its name is a member at another address.

**Wrong first version.** It also refused new addresses after a restore into a new cluster. The rule now begins when the
first witnesses are established.

**Limit.** Two machines with one name and one address cannot be told apart.

**Cost.** Readdressing a border takes a deletion and a new declaration.

**Tests.** `BorderMembershipTest.NameGetsAnotherAddressOnlyAfterItsMemberHasLeft` and
`PermitTest.MachineWithAMembersNameAndAnotherAddressNeverCatchesUp`.
