"""Marks the tests of open bugs, so that only the bug's own assertion is an expected failure."""

import pytest

RACE_ATTEMPT_COUNT = 10


class KnownBugError(AssertionError):
    """The assertion that shows an open bug has failed."""


def mark_known_bug(bug_id, summary, is_race=False):
    """Returns the mark of a test that fails in `assert_fixed`. Any other failure, as in its setup, fails the run.

    So does a pass: at once, or with `is_race` if the bug shows in none of RACE_ATTEMPT_COUNT attempts.
    """
    return pytest.mark.xfail(raises=KnownBugError, strict=True, reason=f"{bug_id}: {summary}",
                             attempt_count=RACE_ATTEMPT_COUNT if is_race else 1)


def assert_fixed(condition, message):
    if not condition:
        raise KnownBugError(message)
