"""The test of an open bug fails the run unless that bug occurs."""

import subprocess
import sys

import pytest

from repository import REPOSITORY_DIRECTORY

TEST_SOURCE = """
import itertools
from known_bugs import assert_fixed, mark_known_bug

attempts = itertools.count(1)

@mark_known_bug("X1", "summary", is_race={is_race})
def test_bug():
    attempt = next(attempts)
    {statement}
"""


@pytest.mark.parametrize("is_race, statement, expected_result", [
    (False, "assert_fixed(False, 'shown')", "1 xfailed"),
    (False, "assert_fixed(attempt < 3, 'shown')", "1 failed"),
    (True, "assert_fixed(attempt < 3, 'shown')", "1 xfailed"),
    (True, "assert_fixed(True, 'shown')", "1 failed"),
    (True, "assert attempt > 1; assert_fixed(False, 'shown')", "1 failed"),
])
def test_result_of_a_known_bug(is_race, statement, expected_result, tmp_path):
    (tmp_path / "conftest.py").write_text((REPOSITORY_DIRECTORY / "tests/conftest.py").read_text())
    (tmp_path / "test_bug.py").write_text(TEST_SOURCE.format(is_race=is_race, statement=statement))

    result = subprocess.run([sys.executable, "-m", "pytest", "-c", REPOSITORY_DIRECTORY / "setup.cfg",
                             f"--basetemp={tmp_path / 'tmp'}", tmp_path / "test_bug.py"],
                            capture_output=True, text=True)

    assert f" {expected_result} in " in result.stdout.splitlines()[-1], result.stdout + result.stderr
