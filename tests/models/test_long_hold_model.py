"""Checks models/long_holds.pml: the rules hold, and each weakened rule has a counterexample."""

import pytest

from spin_checker import find_violation

MODEL = "long_holds.pml"


def test_no_other_guest_gets_the_tuple_of_a_stream(tmp_path):
    assert find_violation(MODEL, "", tmp_path) is None


@pytest.mark.parametrize("macro", ["WEAK_ERASE_UNSAVED", "WEAK_REUSED_BATCH_ID", "WEAK_FORGET_UNCONFIRMED",
                                   "WEAK_RELEASE_UNCONFIRMED", "WEAK_WALL_CLOCK", "WEAK_HOLD_ENDS_WITH_LEASE"])
def test_weakened_rule_ends_the_hold_early(macro, tmp_path):
    assert "time>=3" in find_violation(MODEL, macro, tmp_path)
