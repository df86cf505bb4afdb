"""Issues of the station's inputs. Each test states the behaviour that the system lacks."""

import json
import signal
from contextlib import closing

from station.test_codecs import write_codecs
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, TIMEOUT_S
from support.shipped_broker import ShippedBroker

# At 3 bytes each, these stay below the size limit of codecs.json.
CODEC_COUNT = 340_000
STATUS_TIMEOUT_S = 5


@mark_known_issue("codecs.json is parsed in quadratic time, under a mutex that requests need")
def test_invalid_codec_file_does_not_block_the_station(station):
    write_codecs(station, "invalid")
    station.start_server()
    assert "codecs_unusable" in station.get_alarms()
    path = station.directory / "codecs.new"
    path.write_text(json.dumps({"codecs": [{}] * CODEC_COUNT}, separators=(",", ":")))
    path.replace(path.with_suffix(".json"))
    with closing(station.create_connection()) as connection:
        connection.request("GET", "/api/v1/status")
        connection.sock.settimeout(STATUS_TIMEOUT_S)
        try:
            assert connection.getresponse().status == 200
        except TimeoutError as error:
            station.stop_server(signal.SIGKILL)
            raise KnownIssueError(f"no status after {STATUS_TIMEOUT_S} s") from error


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
