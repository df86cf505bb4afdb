"""Issues of updates. Each test states the behaviour that the system lacks."""

import subprocess

import pytest
from support.known_issues import KnownIssueError, mark_known_issue

ISSUES = {
    "RelayWithoutTheOrderPassesNoImageToTheThief": "the frozen frames carry no revocation state",
    "ReportOfAnotherImageWithTheSameSerialDiffers": "a report names only the image's serial",
    "WithheldImageStopsTheActivationAtANodeThatWasOff": "a node passes the notice on only once",
}


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=mark_known_issue(reason)) for name, reason in ISSUES.items()]
)
def test_known_issue(bin_directory, name):
    command = [
        bin_directory.parent / "test_bin/update_test",
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter=*.DISABLED_{name}",
    ]
    output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    if "the known issue shows" in output:
        raise KnownIssueError(output)
    assert "[  PASSED  ] 1 test" in output
