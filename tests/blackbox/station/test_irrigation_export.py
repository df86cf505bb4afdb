"""The export of what was watered, and the named tokens whose holders it lists."""

import csv
import io
import json
import resource
import signal
import time

import pytest
from station import test_programs
from support import mqtt_broker
from support.faulty_disk import MIB, FaultyDisk
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until
from support.program_support import TIME_TOLERANCE_S, make_definition, read_irrigation_export
from support.wall_clock import FakeClock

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


def water_for(station, run_on_node, duration_s, action=lambda: None):
    """Opens RELAY for an hour, calls `action` and closes it. Returns the seconds in between."""
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    start_time = time.monotonic()
    time.sleep(duration_s / 2)
    action()
    time.sleep(duration_s / 2)
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    return time.monotonic() - start_time


@pytest.mark.parametrize("step_s", [900, -900, 10_800])
def test_clock_step_changes_neither_minutes_nor_the_remaining_time(station, run_on_node, step_s):
    def step_clock():
        clock.set_offset(step_s)
        status = station.mesh.connect_client(PUMP).call_method("valve_status", controller=RELAY)
        remaining_s = status["valve_state"]["closes_us"] / 1e6 - time.time() - step_s
        assert remaining_s == pytest.approx(3590, abs=12)
        station.deliver_readings(b"after the step")
        assert list_endings(station) == [("running", "")]

    clock = FakeClock(station)
    clock.start_pump()
    station.deliver_readings(b"first contact")
    open_s = water_for(station, run_on_node, 6, step_clock)
    station.deliver_readings(b"after the report of the close")
    [row] = read_irrigation_export(station)
    assert (row["exact"], row["end_reason"]) == ("1", "close")
    assert float(row["minutes"]) * 60 == pytest.approx(open_s, abs=TIME_TOLERANCE_S)


def test_reports_that_a_full_outbox_delays_are_not_exact(station, run_on_node):
    disk = FaultyDisk(station.mesh, PUMP)
    disk.restart_node()
    station.deliver_readings(b"first contact")
    disk.set_capacity(20 * MIB)
    client = station.mesh.connect_client(RELAY)
    for size in (200, 1):
        reply = {}
        while "error" not in reply:
            client.write_request("send", payload="ab" * size)
            reply = client.read_object()
        assert reply["error"]["code"] == "outbox_full"
    open_s = water_for(station, run_on_node, 8)
    time.sleep(4)
    disk.clear_faults()
    wait_until(lambda: client.call_method("status")["queued_message_count"] == 0)
    time.sleep(6)  # The controller tries to queue its reports every 5 s.
    station.deliver_readings(b"after the reports")
    [row] = read_irrigation_export(station)
    assert row["exact"] == "0"
    assert open_s - 1 < float(row["minutes"]) * 60 < open_s + 5


def test_merged_export_omits_an_open_that_never_ran(station, run_on_node, tmp_path):
    station.deliver_readings(b"first contact")
    station.mesh.stop_node(RELAY)
    # A restart ends the session, so the open is never transmitted.
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=2h")
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "valve", "cancel", RELAY)
    wait_until(lambda: not read_irrigation_export(station))
    text = station.run_command("export", "--irrigation", "-d", tmp_path / "backup").stdout
    assert list(csv.DictReader(text.splitlines())) == []


def test_request_id_does_not_name_the_requester(station, run_on_node):
    station.deliver_readings(b"first contact")
    station.start_server()
    for request_id in ("program/orchard/1", "x\x1eana"):
        station.post_json(
            f"controllers/{RELAY}/valve", action="open", duration_s=600, id=request_id)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1m", "--request-id=program/a/2", "--wait")
    assert [row["requested_by"] for row in read_irrigation_export(station)] == ["operator"] * 3


def test_close_of_a_cancel_has_the_requester_of_that_cancel(station):
    station.deliver_readings(b"first contact")
    station.start_server()
    station.token = create_token(station, "ana")
    path = f"controllers/{RELAY}/valve"
    station.post_json(path, action="open", duration_s=600)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    # After a restart of the pump, any queued open may have been transmitted.
    station.mesh.nodes[RELAY].send_signal(signal.SIGSTOP)
    station.post_json(path, action="open", duration_s=600)
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    station.post_json(path, action="cancel")
    station.mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    wait_until(lambda: list_endings(station)[0][0] == "close")
    assert list_endings(station) == [("close", "token ana")]


def test_http_lists_waterings_in_order_of_opening(station, run_on_node):
    station.mesh.start_nodes(LEAF, THIEF)
    for node_id in (RELAY, LEAF, THIEF):
        station.deliver_readings(b"first contact", source=node_id)
    station.mesh.nodes[THIEF].send_signal(signal.SIGSTOP)
    run_on_node(PUMP, "valve", "open", THIEF, "--duration=1h")
    time.sleep(3)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    time.sleep(3)
    station.mesh.nodes[THIEF].send_signal(signal.SIGCONT)
    station.start_server()
    wait_until(lambda: station.get_valve_commands(THIEF)[0]["state"] == "applied")
    for node_id in (RELAY, THIEF):
        station.deliver_readings(b"after the report", source=node_id)
    waterings = station.get_json("irrigation")["waterings"]
    assert [watering["controller"] for watering in waterings] == [RELAY, THIEF]


def test_cost_of_a_watering_does_not_grow_with_the_history(station):
    def measure_export_cpu_s():
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        assert list_endings(station) == [("close", "operator")] * 100
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime

    def append_minutes(first_ms, count):
        station.mesh.stop_node(PUMP, signal.SIGTERM)
        station.execute_sql("station.db", f"""
            WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT {count})
            INSERT INTO inbox (source, stream, sequence, kind, received_at_ms, payload)
            SELECT {RELAY}, 1, n, 0, {first_ms} + n * 60000, x'' FROM series;
            INSERT OR IGNORE INTO inbox_minutes
            SELECT cursor, received_at_ms / 60000 * 60000 FROM inbox WHERE stream = 1;""")

    year_minutes, now_ms = 365 * 1440, int(time.time()) * 1000
    append_minutes(now_ms - (year_minutes + 1) * 60_000, year_minutes)
    station.mesh.start_nodes(PUMP)
    station.deliver_readings(b"first contact")
    client = station.mesh.connect_client(PUMP)
    for method, parameters in [("valve_open", {"duration_s": 600}), ("valve_close", {})] * 100:
        command = client.call_method(method, controller=RELAY, **parameters)
        assert client.await_message(command["message_id"], RELAY) == "acknowledged"
    station.deliver_readings(b"after the reports")
    short_cpu_s = measure_export_cpu_s()
    append_minutes(int(time.time()) * 1000, year_minutes)
    assert measure_export_cpu_s() < 5 * short_cpu_s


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
