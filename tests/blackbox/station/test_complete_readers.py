"""A reader gets every reading, in order, or an error."""

import json
import os
import shutil
import signal

import pytest
from station.test_station_broker_limits import restart_broker, wait_for_alarm
from station.test_station_http_protocol import read_raw_response, start_request
from support import mqtt_broker
from support.database_damage import flip_bit_in_value
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, THIEF, TIMEOUT_S, pause_process, wait_until

broker = mqtt_broker.broker


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_end_of_the_station_resets_an_export_without_chunks(station, stop_signal):
    station.insert_old_readings(60_000)  # The export exceeds the socket buffers.
    station.start_server()
    connection = start_request(station, "GET /api/v1/readings.csv HTTP/1.0")
    assert connection.recv(12) == b"HTTP/1.0 200"
    station.stop_server(stop_signal)
    with pytest.raises(ConnectionResetError):
        read_raw_response(connection)


@pytest.mark.parametrize("cause", ["size", "access list"])
def test_no_reading_overtakes_a_refused_one(station, broker, tmp_path, cause):
    station.mesh.start_nodes(THIEF)
    (tmp_path / "acl").write_text(
        f"topic readwrite #\ntopic deny application/{PUMP}/device/{THIEF}/event/up\n"
    )
    is_size = cause == "size"
    restart_broker(broker, "message_size_limit 600" if is_size else f"acl_file {tmp_path}/acl")
    texts = ["the first", "x" * 200 if is_size else "denied", *map(str, range(30))]
    for index, text in enumerate(texts):
        station.deliver_readings(text.encode(), source=THIEF if index == 1 else RELAY)
    broker.start_bridge()
    wait_for_alarm(station, "events wait")
    restart_broker(broker)
    arrivals = {}
    while len(arrivals) < len(texts):
        arrivals.setdefault(json.loads(broker.queues["up"].get(timeout=TIMEOUT_S).payload)["text"])
    assert list(arrivals) == texts


@mark_known_issue("the bridge has several events in flight on topics that the broker has accepted")
def test_no_reading_overtakes_one_that_a_new_rule_refuses(station, broker, tmp_path):
    station.mesh.start_nodes(THIEF)
    acl_path, log_path = tmp_path / "acl", tmp_path / "broker.log"
    acl_path.write_text("topic readwrite #\n")
    restart_broker(broker, f"acl_file {acl_path}", f"log_dest file {log_path}")
    for source in (THIEF, RELAY):
        station.deliver_readings(b"longer than the later ones", source=source)
    broker.start_bridge()
    broker.wait_for_bridge(2)
    pause_process(station.process)
    acl_path.write_text(
        f"topic readwrite #\ntopic deny application/{PUMP}/device/{THIEF}/event/up\n")
    broker.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "Reloading" in log_path.read_text())
    station.deliver_readings(b"denied", source=THIEF)
    station.deliver_readings(b"later")
    station.process.send_signal(signal.SIGCONT)
    wait_for_alarm(station, "events wait")
    restart_broker(broker)
    texts = []
    while "denied" not in texts:
        texts.append(json.loads(broker.queues["up"].get(timeout=TIMEOUT_S).payload)["text"])
    if "later" in texts:
        raise KnownIssueError(f"the order is {texts}")


def test_reader_from_a_lost_disk_learns_of_pruned_messages(local_mesh, station, run_on_node):
    station.deliver_readings(*[b"old"] * 10)
    item = json.loads(run_on_node(PUMP, "inbox", "--json").stdout.splitlines()[-1])
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
        shutil.rmtree(local_mesh.get_data_directory(node_id))
    local_mesh.start_nodes(PUMP, RELAY)
    station.deliver_readings(*[b"unread"] * 5, b"last")
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("prune", through=5, boot=pump.greeting["boot"])

    pump.write_request("inbox", after=10, boot=item["boot"])
    assert pump.read_object()["error"]["code"] == "messages_missing"
    result = run_on_node(PUMP, "inbox", f"--after={item['cursor']}")
    assert "no longer has the 5 message" in result.stderr
    arguments = ("inbox", f"--after={item['cursor']}", f"--boot={item['boot']}")
    assert "no longer has" in run_on_node(PUMP, *arguments, expected_status=1).stderr


def test_damaged_boot_record_repeats_messages(local_mesh, station):
    station.deliver_readings(b"first")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"second", b"third")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    boot = json.loads((station.directory / "node.json").read_text())["boots"][0]["id"]
    flip_bit_in_value(station.directory / "node.json", b'"initial_cursor": 1', 18, 0x08)
    local_mesh.start_nodes(PUMP)
    # A reader of the first boot can hold cursor 3 if that boot's last messages were rolled back.
    assert local_mesh.connect_client(PUMP).read_inbox(after=3, boot=boot)[-2:] == [
        b"second", b"third"
    ]


def test_damaged_cursor_ranges_of_a_controller_skip_no_message(local_mesh, station, run_on_node):
    for text in ("read", "unread"):
        run_on_node(PUMP, "send", text, f"--to={RELAY}", "--wait")
    cursor = run_on_node(RELAY, "inbox").stdout.split()[0]
    local_mesh.stop_node(RELAY)
    path = local_mesh.get_data_directory(RELAY) / "cursor_ranges.json"
    document = json.loads(path.read_text())
    document["ranges"][0]["offset"] -= 1
    path.write_text(json.dumps(document))
    local_mesh.start_nodes(RELAY)
    assert "unread" in run_on_node(RELAY, "inbox", f"--after={cursor}").stdout


def test_merge_takes_the_site_list_with_the_highest_revision(station, tmp_path):
    station.deliver_readings(b"reading")
    for name, revision in (("newer", 8), ("older", 7)):
        station.update_site(RELAY, site=name)
        document = json.loads(station.site_list_path.read_text()) | {"revision": revision}
        (station.directory / "sites.json").write_text(json.dumps(document))
        station.run_command("backup", tmp_path / name)
    os.utime(tmp_path / "newer/sites.backup.json", (0, 0))
    assert ",newer," in station.run_command("export", "-d", tmp_path / "newer").stdout.replace(
        '"', ""
    )
    (tmp_path / "newer/sites.backup.json").write_text("{")
    result = station.run_command("export", "-d", tmp_path / "newer", expected_status=2)
    assert "sites.backup.json" in result.stderr


@pytest.mark.parametrize("byte", [b"\0", b"\xff", b"U"])
def test_overwritten_token_file_is_no_token(station, byte):
    station.start_server()
    path = station.directory / "http.token"
    path.write_bytes(byte * 33)
    headers = {"Fieldmesh-Token": "U" * 33}
    status, content = station.send_request("/api/v1/valves", b'{"action": "close"}', headers)
    assert status == 400 and b"damaged" in content
    station.stop_server()
    result = station.run_command("serve", "--listen=127.0.0.1:0", expected_status=2)
    assert "damaged" in result.stderr


def test_damaged_named_token_gains_no_block(station):
    station.update_site(RELAY, block="Block 3")
    station.update_site(THIEF, block="Block 1")
    station.start_server()
    arguments = ("token", "create", "irrigator", "--block=Block 1")
    result = station.run_command(*arguments, "--sites", station.site_list_path)
    station.token = result.stdout.strip()
    flip_bit_in_value(station.directory / "http.token-irrigator", b"Block 1", 6, 0x02)
    station.post_json(f"controllers/{RELAY}/valve", 401, action="open", duration_s=60)
