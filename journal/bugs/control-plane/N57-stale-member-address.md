# N57: the documented growth onto a former address stops the controllers

**Found by** a tester, a model, beside the fix of [N29](N29-growth-reuses-address.md). Commit 3ece287 has it too. At step 3 of the
growth to five, the two original controllers exited with "repeats the name or address", and the control plane stayed down.

**Cause.** A replacement leaves the former address in the other controllers' `member`, and no document says to update it. The options
are checked for duplicates before the identity registry resolves them. The test of N29 edits those files first.

**Fix.** The procedure now updates the former addresses first, and the test follows it. The check for duplicates stays: the
controllers tell their peers apart by the configured address.

**Cost.** One more step in the procedure for growth.

**Test.** `test_documented_growth_accepts_the_former_address_of_a_replaced_controller` in
`tests/cluster/operations/test_credential_procedures.py`.
