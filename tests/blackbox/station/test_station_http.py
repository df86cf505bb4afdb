"""The station's HTTP API, against running nodes."""

import json
import os
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from support.http_requests import VALVE_PATH, get_metrics
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until


def get_controllers(station):
    table = station.get_json("controllers")
    return {row[0]: dict(zip(table["columns"], row, strict=True)) for row in table["rows"]}


def test_rotation_names_stragglers_until_every_site_has_confirmed(local_mesh, station):
    station.update_site(LEAF, site="Orchard")
    station.update_site(THIEF, site="Ford")
    station.update_site(50, site="Site of another pump", pump_id=49)
    station.start_server()
    station.deliver_readings(b"epoch 0")
    local_mesh.stop_node(RELAY)

    order = (local_mesh.network / "revoke.order").read_text()
    assert station.post_json("orders", 504, order=order)["error"]["code"] == "not_replicated"
    rotation = station.get_json("rotation")
    assert (rotation["epoch"], rotation["complete"], rotation["total_count"]) == (1, False, 2)
    assert rotation["revoked"] == [{"id": THIEF, "site": "Ford"}]
    stragglers = [(entry["id"], entry["site"], entry["state"]) for entry in rotation["stragglers"]]
    assert stragglers == [(RELAY, "", "behind"), (LEAF, "Orchard", "never_seen")]

    for node_id in (RELAY, LEAF):
        assert not station.get_json("rotation")["complete"]
        local_mesh.start_nodes(node_id)
        station.deliver_readings(b"epoch 1", source=node_id)
    result = station.post_json("orders", order=order)
    assert (result["outcome"], result["stored_by"]) == ("redundant", [RELAY])
    assert not station.get_json("rotation")["complete"]  # No pump has heard controller 50.
    station.update_site(50, spare=True)
    rotation = station.get_json("rotation")
    assert (rotation["complete"], rotation["current_count"]) == (True, 2)
    assert get_controllers(station)[THIEF]["state"] == "revoked"
    metrics = get_metrics(station)
    assert (metrics["epoch"], metrics["controllers current"]) == (1, 2)
    assert metrics["received_messages_total"] == 3


def test_site_keeps_its_history_across_a_replacement(local_mesh, station):
    station.start_server()
    local_mesh.start_nodes(THIEF, LEAF)
    station.deliver_readings(b"old 1", b"old 2", source=THIEF)
    station.deliver_readings(b"other site")
    document = json.loads(station.site_list_path.read_text())
    document["sites"] = [site for site in document["sites"] if site["id"] != THIEF]
    station.site_list_path.write_text(json.dumps(document))
    station.update_site(LEAF, site="Long Acre", replaced_ids=[THIEF])
    station.deliver_readings(b"new 1", source=LEAF)

    for node_id in (THIEF, LEAF):
        assert station.get_reading_texts(f"site={node_id}") == ["old 1", "old 2", "new 1"]
    page = station.get_json(f"readings?site={LEAF}&order=newest&limit=2")
    assert page["has_more"] and {reading["site"] for reading in page["readings"]} == {"Long Acre"}
    cursor = page["readings"][-1]["cursor"]
    assert station.get_reading_texts(f"site={LEAF}&order=newest&before={cursor}") == ["old 1"]

    assert "replaced_not_revoked" in station.get_alarms() and THIEF in get_controllers(station)
    station.post_json("orders", order=(local_mesh.network / "revoke.order").read_text())
    assert "replaced_not_revoked" not in station.get_alarms()
    assert list(get_controllers(station)) == [RELAY, LEAF]

    station.site_list_path.write_text("{")
    assert "site_list_unusable" in station.get_alarms()
    assert get_controllers(station)[LEAF]["replaced_ids"] == [THIEF]


def test_moved_controller_leaves_its_history_with_the_old_site(station, run_fieldmesh, tmp_path):
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    options = {"cwd": tmp_path, "env": environment}
    shutil.copytree(station.mesh.network / "own", tmp_path / "own")
    station.site_list_path = tmp_path / "identities/sites.json"
    for name, x_m in (("Frod", 100), ("Ford", 100), ("Ford", 105), ("Orchard", 180)):
        roster = f"id,role,site,x_m,y_m\n{PUMP},pump,Weir,0,0\n{RELAY},controller,{name},{x_m},0\n"
        (tmp_path / "roster.csv").write_text(roster)
        run_fieldmesh("provision", "roster.csv", "--authority=own", **options)
        time.sleep(2 if name == "Orchard" else 0)  # Send times are accurate to a second.
        station.deliver_readings(f"{name} {x_m}".encode())
    station.start_server()
    assert station.get_reading_texts("site=ford") == ["Frod 100", "Ford 100", "Ford 105"]
    assert station.get_reading_texts(f"site={RELAY}") == ["Orchard 180"]
    readings = station.get_json("readings")["readings"]
    assert [reading["site"] for reading in readings] == ["Ford", "Ford", "Ford", "Orchard"]


def test_map_is_geojson(station):
    station.update_site(RELAY, site='<b>"Ŵern"', latitude=52.5, longitude=-2.25)
    station.start_server()
    features = {feature["id"]: feature for feature in station.get_json("map.geojson")["features"]}
    assert features[RELAY]["geometry"] == {"type": "Point", "coordinates": [-2.25, 52.5]}
    assert features[RELAY]["properties"]["site"] == '<b>"Ŵern"'
    assert (features[PUMP]["geometry"], features[PUMP]["properties"]["role"]) == (None, "pump")


def test_commands_reach_the_controller(local_mesh, station):
    station.start_server()
    controller = local_mesh.connect_client(RELAY)
    station.post_json(f"controllers/{RELAY}/messages", payload=b"hello".hex())
    assert wait_until(controller.read_inbox) == [b"hello"]
    for fields in ({"action": "open", "duration_s": 600}, {"action": "close"}):
        assert station.post_json(VALVE_PATH, **fields)["state"] == "queued"
        wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
        assert controller.call_method("valve_state")["open"] == (fields["action"] == "open")
        assert get_controllers(station)[RELAY]["valve"]["action"] == fields["action"]
    station.deliver_readings(b"after two valve reports")
    assert station.get_reading_texts("limit=1") == ["after two valve reports"]


def test_retry_with_the_same_id_sends_nothing(local_mesh, station):
    station.start_server()
    command = {"id": "first", "action": "open", "duration_s": 60}
    local_mesh.stop_node(PUMP)
    assert station.post_json(VALVE_PATH, 503, **command)["error"]["code"] == "not_connected"
    local_mesh.start_nodes(PUMP)
    with ThreadPoolExecutor() as pool:
        responses = list(pool.map(lambda _: station.post_json(VALVE_PATH, **command), range(8)))
    assert sum("duplicate" not in response for response in responses) == 1

    station.stop_server(signal.SIGKILL)
    station.start_server()
    retry = station.post_json(VALVE_PATH, **command)
    assert retry["duplicate"] and retry["message_id"] == responses[0]["message_id"]
    conflict = station.post_json(VALVE_PATH, 409, **command | {"duration_s": 61})
    assert conflict["error"]["code"] == "id_conflict"
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    late_retry = station.post_json(VALVE_PATH, **command, expires_us=1)
    assert late_retry["message_id"] == retry["message_id"]
    assert len(station.get_valve_commands()) == 1


def test_bad_input_is_refused_and_changes_nothing(local_mesh, station):
    station.start_server()
    foreign_order = (local_mesh.network / "foreign.order").read_text()
    for path, fields, expected_status, expected_code in (
        (VALVE_PATH, {"action": "open"}, 400, "bad_request"),
        (VALVE_PATH, {"action": "open", "duration_s": 0}, 400, "bad_request"),
        (VALVE_PATH, {"action": "open", "duration_s": 2**32 + 5}, 400, "bad_request"),
        (VALVE_PATH, {"action": "open", "duration_s": 5, "expires_us": 1}, 400, "expired"),
        (VALVE_PATH, {"action": "close", "duration_s": 5}, 400, "bad_request"),
        (VALVE_PATH, {"action": ["close"]}, 400, "bad_request"),
        ("controllers/99/valve", {"action": "close"}, 404, "unknown_controller"),
        ("controllers/0/valve", {"action": "close"}, 400, "bad_request"),
        (f"controllers/{RELAY}/messages", {"payload": "00" * 201}, 400, "payload_too_large"),
        ("orders", {"order": foreign_order}, 400, "order_bad_signature"),
        ("orders", {"order": str(local_mesh.network / "rotate.order")}, 400, "bad_request"),
        ("orders", {"order": "x" * 200_000}, 413, "body_too_large"),
    ):
        assert station.post_json(path, expected_status, **fields)["error"]["code"] == expected_code
    for query in ("limit=0", "site=x", "from=2027-02-30", "to=2027-01-08T06:00", "colour=red"):
        message = station.get_json(f"readings?{query}", 400)["error"]["message"]
        assert query.split("=")[0] in message
    assert station.get_json("%ff" + "x" * 8000, 404)["error"]["code"] == "not_found"
    node = station.get_json("status")["node"]
    assert (node["epoch"], node["queued_message_count"], station.get_valve_commands()) == (0, 0, [])


def test_unreadable_token_file_keeps_its_token_and_a_changed_one_does_not(station):
    station.start_server()
    path = station.directory / "http.token"
    path.unlink()
    path.symlink_to(path.name)  # Every access fails, as on a failed disk.
    assert station.post_json(VALVE_PATH, action="close")["action"] == "close"
    assert station.send_request(f"/api/v1/{VALVE_PATH}", b'{"action":"close"}')[0] == 401
    path.unlink()
    path.touch()
    station.post_json(VALVE_PATH, 400, action="close")


def test_token_host_and_origin_are_checked(station):
    station.start_server("--allow-host=Pump1.example")
    body = b'{"action":"close"}'
    for path in (VALVE_PATH, f"controllers/{RELAY}/messages", "orders"):
        for headers in ({}, {"Authorization": "Bearer "}, {"Authorization": "Bearer " + "0" * 32}):
            assert station.send_request(f"/api/v1/{path}", body, headers)[0] == 401
    authorization = {"Authorization": f"Bearer {station.token}"}
    for headers in (
        {"Host": "other.example"},
        {"Host": "127.0.0.1.other.example", "Origin": "http://127.0.0.1.other.example"},
        {"Origin": "http://other.example"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
    ):
        assert station.send_request("/api/v1/status", headers=headers)[0] == 403
        status, _ = station.send_request(f"/api/v1/{VALVE_PATH}", body, headers | authorization)
        assert status == 403
    assert station.get_valve_commands() == []
    for headers in ({"Host": "pump1.example:80"}, {"Host": "[::1]:80"}, {"Origin": station.url}):
        assert station.send_request("/leaflet/leaflet.js", headers=headers)[0] == 200
    assert (station.directory / "http.token").stat().st_mode & 0o077 == 0


def test_oversized_header_is_refused_before_it_ends(station):
    station.start_server()
    request_line = b"GET /api/v1/status HTTP/1.1\r\n"
    for prefix in (b"GET /" + b"a" * 40_000, request_line + b"X: " + b"a" * 40_000,
                   request_line + b"X: a\r\n" * 7000):
        with closing(station.create_connection()) as connection:
            connection.send(prefix)
            assert connection.sock.recv(12) == b"HTTP/1.1 431"
    headers = {f"X-{index}": "a" * 7000 for index in range(4)}
    assert station.send_request("/api/v1/status", headers=headers)[0] == 200


def test_unsafe_configuration_is_refused(station):
    station.start_server()
    arguments = ("serve", "--listen=127.0.0.1:0")
    assert "only one station" in station.run_command(*arguments, expected_status=1).stderr
    station.stop_server()
    (station.directory / "http.token").write_text("\n")
    assert "http.token" in station.run_command(*arguments, expected_status=2).stderr


def test_stopped_node_raises_an_alarm_and_readings_stay_available(local_mesh, station):
    station.start_server()
    station.deliver_readings(b"stored")
    local_mesh.stop_node(PUMP)
    assert "node_down" in station.get_alarms()
    assert get_metrics(station)["alarm node_down"] == 1
    assert station.get_json("rotation", 503)["error"]["code"] == "not_connected"
    assert station.get_reading_texts() == ["stored"]
    local_mesh.start_nodes(PUMP)
    assert get_metrics(station)["alarm node_down"] == 0


def test_failing_disk_raises_an_alarm_and_deletes_nothing(local_mesh, station):
    station.start_server()
    station.deliver_readings(b"before")
    pid = local_mesh.nodes[PUMP].pid
    original_limit = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, original_limit[1]))
    sender = local_mesh.connect_client(RELAY)
    message_id = sender.send_message(b"during")
    wait_until(lambda: "storage_failure" in station.get_alarms())
    assert station.get_reading_texts() == ["before"]
    assert local_mesh.get_status(RELAY)["queued_message_count"] == 1

    resource.prlimit(pid, resource.RLIMIT_FSIZE, original_limit)
    assert sender.await_message(message_id) == "acknowledged"
    assert "storage_failure" not in station.get_alarms()
    assert station.get_reading_texts() == ["before", "during"]
