# N170: a border with a mistyped `underlay` could not be corrected

**Found by** an independent tester, a model. The corrected manifest was refused. The deleted border stayed a member, and
each fence took 41 s or never completed.

**Cause.** A regression of N115 and N138. The leader admitted a border without knowing its process's address. That
process then never caught up, so it was neither drained nor silent.

**Fix.** Reports carry the process's address. The leader does not admit a border whose declaration differs. A cluster's
first borders are members unheard, so such a border also does not pass the rounds that establish the witnesses, which
would bind the address. Where an address is bound, a process at another one counts as absent: the controllers do not
record its reports, and it sends no gossip. Its member is then silent, and leaves as any other does.

**Rejected.** Ignoring such reports before the witnesses are established, too: the membership change that corrects the
address needs them.

**Cost.** Fences wait until a wrong address in a cluster's first manifest is corrected. A member whose name runs at
another address shows as `down`, and the controllers' logs name both addresses.

**Tests.** `BorderAddressTest` and `PermitTest.PeersDoNotHearAMachineWhoseNameIsAMemberAtAnotherAddress`.
