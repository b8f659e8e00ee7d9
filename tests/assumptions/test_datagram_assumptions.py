"""What happens without the assumptions about UDP peers in docs/promises.md."""

import subprocess

import pytest

from known_bugs import assert_fixed, mark_known_bug
from repository import BINARY_DIRECTORY

TEST_NAMES = {
    "N341": "StreamThatWasNeverHeardReachesNoOtherGuest",
    "N310": "QuicPeerThatOutlastsItsIdleTimeoutReachesNoOtherGuest",
    "N305": "UdpSocketsBeyondTheVmsPortsShareNone",
}


@pytest.mark.parametrize("bug_id", [pytest.param(bug_id, marks=mark_known_bug(bug_id, f"not {name}"))
                                    for bug_id, name in TEST_NAMES.items()])
def test_translator_needs_no_assumption(bug_id):
    output = subprocess.run([BINARY_DIRECTORY / "nat_test", "--gtest_also_run_disabled_tests",
                             f"--gtest_filter=AssumptionTest.DISABLED_{TEST_NAMES[bug_id]}"],
                            capture_output=True, text=True).stdout

    assert "1 test from 1 test suite ran" in output, output
    assert output.count(": Failure") == output.splitlines().count(bug_id), output
    assert_fixed(bug_id not in output.splitlines(), output)
