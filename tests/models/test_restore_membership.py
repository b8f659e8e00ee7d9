"""Checks models/restore_membership.pml: the rules hold, and each weakened rule has a counterexample."""

import pytest

from spin_checker import find_violation

MODEL = "restore_membership.pml"


def test_verification_ends_with_the_last_settled_members(tmp_path):
    assert find_violation(MODEL, "BORDERS=4", tmp_path) is None


@pytest.mark.parametrize("macros", [
    "WEAK_KEEP_BACKUP_MEMBERS", "WEAK_COUNT_EMPTY_DISKS", "WEAK_NO_OLD_DISK_MARGIN", "OLD_DISKS=2"])
def test_weakened_rule_misses_a_member(macros, tmp_path):
    assert find_violation(MODEL, f"BORDERS=3 {macros}", tmp_path) == "assertion violated (newest==head)"
