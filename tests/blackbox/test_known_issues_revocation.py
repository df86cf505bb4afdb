"""Open issues of revocation. Each test states the behaviour that the system lacks."""

import subprocess

from known_issues import KnownIssueError, mark_known_issue


def run_disabled_test(program, test_name, issue_message):
    command = [program, "--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{test_name}"]
    output = subprocess.run(command, capture_output=True, text=True, timeout=600).stdout
    if issue_message in output:
        raise KnownIssueError(output)
    assert "[  PASSED  ] 1 test" in output


@mark_known_issue("an unreported insider looks like a relay with a better key")
def test_insider_cannot_replace_the_key_after_the_deadline(bin_directory):
    run_disabled_test(
        bin_directory.parent / "test_bin/mesh_test",
        "KeyIsFinalAfterTheAdoptionDeadline",
        "the insider has replaced the key",
    )
