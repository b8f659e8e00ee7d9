# N685: the fix of N590 also excused lost copies of a segment

**Found by** a reviewer, which is a model, with planted violations. Of 849 random records with over 2 s of lost segments, the check before [N590](N590-audit-counts-tcp-backoff-as-loss.md)
rejected all, and the one after it 826.

**Cause.** A SACK block excused every earlier transmission of its segment. The answered burst included a lost copy that preceded the delivered one by under 50 ms.

**Fix.** Only the last copy of a segment counts as delivered. The check now rejects all 849, and accepts all 651 records without a violation, of which the one before N590 rejected 345.
On 11 recorded runs, all three versions report the same longest loss.

**Tests.** The three planted violations `lost_copy_*` in `test_checks.py`.
