# N87: a diff joined all destination rules into one list

**Found by** a model that compared the code with [the abandoned tree](../../reviews/abandoned-tree.md).

Two rules of `denied_destinations` were printed as one sequence of keys, so a reviewer could not tell which port belonged to which address.

**Fix.** Each object in a list is printed in braces. No cost. **Test.** `test_diff_separates_destination_rules`.
