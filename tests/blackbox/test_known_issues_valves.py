"""Open issues of commands. Each test states the behaviour that the system lacks."""

import shutil

from known_issues import KnownIssueError, mark_known_issue
from local_mesh import PUMP, RELAY


@mark_known_issue("a full frame has no room for the request tag of a message")
def test_message_retried_after_a_lost_pump_disk_is_delivered_once(local_mesh):
    local_mesh.start_nodes(RELAY)
    for _ in range(2):
        local_mesh.start_nodes(PUMP)
        pump = local_mesh.connect_client(PUMP)
        result = pump.call_method("send", destination=RELAY, payload="aa" * 200, request_id="a")
        assert pump.await_message(result["message_id"], RELAY) == "acknowledged"
        local_mesh.stop_node(PUMP)
        shutil.rmtree(local_mesh.get_data_directory(PUMP))

    if (count := len(local_mesh.connect_client(RELAY).read_inbox())) != 1:
        raise KnownIssueError(f"the inbox has {count} messages, expected 1")
