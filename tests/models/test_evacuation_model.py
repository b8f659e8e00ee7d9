"""Checks models/evacuation.pml: the rules hold, and each weakened rule has a counterexample."""

import pytest

from spin_checker import find_violation

MODEL = "evacuation.pml"


def test_evacuation_is_safe(tmp_path):
    assert find_violation(MODEL, "", tmp_path) is None


@pytest.mark.parametrize("macros, invariant", [
    ("WEAK_FENCE_FOR_ONE_OWNER", "keeps_residents"), ("WEAK_SHARED_WAIT", "is_fenced"),
    ("WEAK_TAKEOVER_WHILE_FENCING", "is_fenced"), ("WEAK_TAKEOVER_BY_ANY_GUEST", "is_isolated"),
    ("WEAK_NO_PROBATION", "is_isolated"), ("WEAK_RELEASE_FREES", "is_isolated")])
def test_weakened_rule_has_a_counterexample(macros, invariant, tmp_path):
    assert find_violation(MODEL, macros, tmp_path) == f"assertion violated {invariant}"
