"""The export of what was watered, and the named tokens whose holders it lists."""

import csv
import io
import json
import time

import pytest
from station import test_programs
from support import mqtt_broker
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until
from support.program_support import make_definition, read_irrigation_export

broker = mqtt_broker.broker
logs = test_programs.logs


def create_token(station, *arguments, **options):
    sites = ("--sites", station.site_list_path)
    return station.run_command("token", "create", *arguments, *sites, **options).stdout.strip()


def test_export_agrees_with_the_controllers(logs, station):
    def command_valve(node_id, **fields):
        station.post_json(f"controllers/{node_id}/valve", **fields)
        wait_until(lambda: station.get_valve_commands(node_id)[0]["state"] == "applied")

    station.update_site(RELAY, site='=Long, "Acre"')
    station.start_server()
    station.post_json("programs", **make_definition(("South", 12)))
    own_token, station.token = station.token, create_token(station, "ana")
    command_valve(RELAY, action="open", duration_s=600)
    command_valve(LEAF, action="open", duration_s=600, id="monday")
    time.sleep(4)
    station.token = own_token
    command_valve(RELAY, action="close")
    logs.kill_node(LEAF)
    logs.start_nodes(LEAF)
    wait_until(lambda: station.get_valve_commands(LEAF)[0]["closed_by"])
    test_programs.wait_for_finished_run(station)

    rows = sorted(read_irrigation_export(station), key=lambda row: row["controller"])
    fields = ("site", "block", "exact", "end_reason", "requested_by", "ended_by")
    assert [tuple(row[name] for name in fields) for row in rows] == [
        ("'=Long, \"Acre\"", "North", "1", "close", "token ana", "operator"),
        (f"Site {LEAF}", "North", "0", "restart", "token ana", ""),
        (f"Site {THIEF}", "South", "1", "duration", "program night", ""),
    ]
    logs.check_export(rows, [RELAY, LEAF, THIEF])
    [watering] = station.get_json(f"irrigation?site={THIEF}")["waterings"]
    assert watering["minutes"] == pytest.approx(float(rows[2]["minutes"]), abs=0.01)
    assert station.get_json("irrigation?to=2020-01-01")["waterings"] == []
    merged = station.run_command("export", "--irrigation", "-d", station.directory).stdout
    assert len(list(csv.DictReader(io.StringIO(merged)))) == 3


def list_endings(station):
    return [(row["end_reason"], row["ended_by"]) for row in read_irrigation_export(station)]


def test_restored_pump_does_not_call_a_closed_valve_running(station, run_on_node, tmp_path):
    station.deliver_readings(b"before the open")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=20m", "--wait")
    station.deliver_readings(b"after the report of the open")
    assert list_endings(station) == [("running", "")]
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    station.deliver_readings(b"after the report of the close")
    [original] = read_irrigation_export(station)
    station.mesh.stop_node(PUMP)
    station.mesh.stop_node(RELAY)

    station.run_command("restore", tmp_path / "backup")
    assert list_endings(station) == [("unknown", "")]
    station.mesh.start_nodes(PUMP)
    assert list_endings(station) == [("unknown", "")]

    # The refill has the report of the close, but the backup lacks its requester.
    station.mesh.connect_client(PUMP).call_method("confirm_restore")
    station.mesh.start_nodes(RELAY)
    station.deliver_readings(b"after the refill")
    assert list_endings(station) == [("close", "unknown")]
    [restored] = read_irrigation_export(station)
    assert float(restored["minutes"]) == pytest.approx(float(original["minutes"]), abs=0.05)


def test_token_is_limited_to_its_blocks(logs, station, broker):
    broker.start_bridge()
    broker.wait_for_bridge(3)
    own_token, station.token = station.token, create_token(station, "ana", "--block=north")
    for arguments in (("ana",), ("../ana",), ("bo", "--block=West")):
        create_token(station, *arguments, expected_status=2)
    opening = {"action": "open", "duration_s": 600}
    for path, fields in (
        (f"controllers/{THIEF}/valve", opening),
        (f"controllers/{RELAY}/messages", {"payload": "00"}),
        ("valves", opening | {"block": "South"}),
        ("valves", {"action": "close", "all": True}),
        ("programs", make_definition(("North", 60))),
        ("orders", {"order": (station.mesh.network / "rotate.order").read_text()}),
    ):
        assert station.post_json(path, 403, **fields)["error"]["code"] == "forbidden"
    station.post_json("valves", block="North", id="monday", **opening)
    retry = station.post_json("valves", block="North", id="monday", **opening)
    assert [valve["command"]["duplicate"] for valve in retry["valves"]] == [True, True]
    wait_until(lambda: logs.is_open(RELAY) and logs.is_open(LEAF))
    assert {row["requested_by"] for row in read_irrigation_export(station)} == {"token ana"}

    mqtt_token = create_token(station, "scada", "--mqtt", "--block=South")
    for token, code in ((station.token, "unauthorized"), (mqtt_token, "forbidden")):
        assert broker.send_command("valve", token=token, action="close")["error"]["code"] == code
    listed = json.loads(station.run_command("token", "list", "--json").stdout)["tokens"]
    assert [(token["name"], token["blocks"]) for token in listed] == [
        ("ana", ["North"]), ("scada", ["South"])]

    station.run_command("token", "revoke", "ana")
    station.post_json(f"controllers/{RELAY}/valve", 401, action="close")
    station.token = create_token(station, "ana")
    (station.directory / "http.token").write_text(own_token[::-1])
    station.post_json(f"controllers/{RELAY}/valve", 401, action="close")
    assert logs.is_open(RELAY)
