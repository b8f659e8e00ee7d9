"""Checks models/zone_quorums.pml: the rules hold, and each weakened rule has a counterexample."""

import pytest

from spin_checker import find_violation

MODEL = "zone_quorums.pml"


@pytest.mark.parametrize("macros", ["OLD_COUNT=1 NEW_COUNT=2", "OLD_COUNT=2 NEW_COUNT=1", "OLD_COUNT=2 NEW_COUNT=2"])
def test_no_skipped_border_forwards(macros, tmp_path):
    assert find_violation(MODEL, macros, tmp_path) is None


# With half of the borders or more, the skipped ones and one old disk form the quorum of a cold start.
@pytest.mark.parametrize("macros", ["WEAK_PERMIT_FROM_A_THIRD", "WEAK_CHANGE_WITH_NEW_COUNT", "NEW_COUNT=3"])
def test_weakened_rule_lets_a_skipped_border_forward(macros, tmp_path):
    assert find_violation(MODEL, macros, tmp_path) == "assertion violated (head!=4)"
