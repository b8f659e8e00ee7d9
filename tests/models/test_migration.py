"""Checks models/migration.pml: the rules hold, and each weakened rule has a counterexample."""

import pytest

from spin_checker import find_violation

MODEL = "migration.pml"
OTHER_GUEST, OLDER_FLOW, RESET = "owner[host]==guest[host]", ">=newest_flow", "is_live[(host+1)]"
HOLD, LONG_HOLD = "peer_guest", "stream_guest"


def test_tuple_has_one_flow_and_one_guest_throughout_two_moves(tmp_path):
    assert find_violation(MODEL, "", tmp_path) is None


@pytest.mark.parametrize("macro, assertions", [
    ("WEAK_SKIP_GUEST_CHECK", [OTHER_GUEST]),
    ("WEAK_ADOPT_FORMER_GUESTS_RECORD", [HOLD, LONG_HOLD]),
    ("WEAK_KEEP_HOLD_AGE", [HOLD]),
    ("WEAK_EXPIRE_ON_ALIAS", [HOLD]),
    ("WEAK_FORGET_PROBATION", [HOLD]),
    ("WEAK_FORGET_LONG_HOLD", [LONG_HOLD]),
    ("WEAK_IGNORE_RELAYED_STREAM", [LONG_HOLD]),
    ("WEAK_REUSE_BEFORE_DESTINATIONS_REPORT", [LONG_HOLD]),
    ("WEAK_TRANSLATE_AFTER_SEAL", [OLDER_FLOW, HOLD, LONG_HOLD]),
    ("WEAK_FORGET_SEAL_AT_RESTART", [OLDER_FLOW, HOLD, LONG_HOLD]),
    ("WEAK_USE_EARLY_COPY", [OLDER_FLOW, HOLD, LONG_HOLD]),
    ("WEAK_TRANSFER_WITHOUT_REPORT", [OLDER_FLOW, HOLD, LONG_HOLD]),
    ("WEAK_RESUME_AFTER_ABORT", [OLDER_FLOW, HOLD, LONG_HOLD]),
    ("WEAK_FREE_SEALED_BLOCK", [HOLD]),
    ("WEAK_FREE_TRANSFERRED_BLOCK", [HOLD]),
    ("WEAK_RESET_FROM_SOURCE", [RESET]),
])
def test_weakened_rule_has_a_counterexample(macro, assertions, tmp_path):
    violation = find_violation(MODEL, macro, tmp_path)

    assert violation is not None and any(assertion in violation for assertion in assertions), violation
