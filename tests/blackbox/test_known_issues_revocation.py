"""Open issues of revocation. Each test states the behaviour that the system lacks."""

import shutil
import subprocess

from known_issues import KnownIssueError, mark_known_issue
from local_mesh import PUMP, RELAY, THIEF


@mark_known_issue("nothing that the pump has or hears shows the revocation")
def test_empty_pump_refuses_a_thief_that_no_record_names(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))

    local_mesh.start_nodes(PUMP, THIEF)
    thief = local_mesh.connect_client(THIEF)
    try:
        state = thief.await_message(thief.send_message(b"stolen"))
    except TimeoutError:
        return
    raise KnownIssueError(f"the thief's reading is {state}")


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


@mark_known_issue("a line at 250 kbit/s passes on about three order chunks per second")
def test_line_heals_in_time_after_many_large_orders(bin_directory):
    run_disabled_test(
        bin_directory.parent / "test_bin/faults_test",
        "LineHealsInTimeAfterManyLargeOrders",
        "the last node lacks the key",
    )
