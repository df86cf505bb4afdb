"""Issues of the station's inputs. Each test states the behaviour that the system lacks."""

import json

from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, TIMEOUT_S
from support.shipped_broker import ShippedBroker


@mark_known_issue("an oversized id exceeds the local socket's line, which ends the connection")
def test_oversized_id_is_a_bad_request(station):
    station.start_server()
    body = json.dumps({"action": "close", "id": "é" * 24_000}, ensure_ascii=False).encode()
    headers = {"Authorization": f"Bearer {station.token}"}
    status, content = station.send_request(f"/api/v1/controllers/{RELAY}/valve", body, headers)
    if status == 504:
        raise KnownIssueError(content)
    assert status == 400, content


@mark_known_issue("the shipped access list lets every user publish events under its own name")
def test_reader_cannot_publish_a_reading(station, tmp_path):
    broker = ShippedBroker(station, tmp_path)
    reader, messages = broker.connect_client("log")
    bridge, _ = broker.connect_client(str(PUMP))
    for client, user_name in ((reader, "log"), (bridge, PUMP)):
        topic = f"application/{user_name}/device/{RELAY}/event/up"
        client.publish(topic, "{}", qos=1).wait_for_publish()
    first_topic = messages.get(timeout=TIMEOUT_S).topic
    if first_topic.startswith("application/log/"):
        raise KnownIssueError(first_topic)
