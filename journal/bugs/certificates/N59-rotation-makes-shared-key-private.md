# N59: a rotation makes a group's key private

**Found by** a tester, a model, in the fix of [W32](W32-rotation-keeps-keys.md). Commit 3ece287 does not have it. A member of the
group that could read an admin's `node.key` ran `authority rotate --start`. The other members then got "Permission denied".

**Cause.** `replace_key_file` sets the owner and the group in one `chown`. That fails for a user who is not the owner, although the
group alone could be set, and the key keeps the mode 0600.

**Fix.** If the owner cannot be set, the group alone is, and then the mode. The user who renewed owns the file. ACLs are not copied.

**Cost.** The key's owner changes to the user who renewed it.

**Test.** `test_rotation_by_a_group_member_keeps_the_key_readable_by_the_group` in
`tests/cluster/operations/test_credential_procedures.py`.
