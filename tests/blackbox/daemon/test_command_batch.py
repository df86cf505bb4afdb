"""Pipelined commands, which share the pump's commits."""

from support.local_mesh import PUMP, RELAY

COMMAND_COUNT = 100


def test_pipelined_commands_are_answered_in_order_and_survive_a_kill(local_mesh):
    local_mesh.start_nodes(PUMP)
    client = local_mesh.connect_client(PUMP)
    payloads = [b"%d" % index for index in range(COMMAND_COUNT)]
    for payload in payloads:
        client.write_request("send", destination=RELAY, payload=payload.hex())
    ids = [client.read_object()["result"]["message_id"] for _ in payloads]
    local_mesh.stop_node(PUMP)
    assert [int(message_id.split("-")[1]) for message_id in ids] == list(range(COMMAND_COUNT))

    local_mesh.start_nodes(PUMP, RELAY)
    assert local_mesh.connect_client(RELAY).read_inbox(follow=True, limit=COMMAND_COUNT) == payloads


def test_later_requests_see_a_pipelined_command(local_mesh):
    local_mesh.start_nodes(PUMP)
    client = local_mesh.connect_client(PUMP)
    for request_id in ("first", "second", "second"):
        client.write_request("send", destination=RELAY, payload="00", request_id=request_id)
    client.write_request("status")
    _, second, retry, status = (client.read_object()["result"] for _ in range(4))
    assert retry["duplicate"]
    assert retry["message_id"] == second["message_id"]
    assert status["queued_message_count"] == 2
