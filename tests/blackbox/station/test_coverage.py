"""What a station says about the readings that it has and lacks, after faults of running nodes."""

import json
import shutil
import signal
import sqlite3
import time
from contextlib import closing

from station.test_diagnostics import get_diagnostics
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, pause_process, wait_until

READING_ALARMS = {"disk_lost", "readings_lost", "readings_unverified", "refill_in_progress"}


def replace_directory(mesh, node_id, backup=None):
    """Stops the node."""
    mesh.stop_node(node_id)
    shutil.rmtree(mesh.get_data_directory(node_id))
    if backup:
        shutil.copytree(backup, mesh.get_data_directory(node_id))


def start_pump(mesh, *controller_ids):
    """The pump does not wait for a majority of its controllers."""
    mesh.start_nodes(PUMP, *controller_ids)
    mesh.connect_client(PUMP).call_method("confirm_restore")


def get_intervals(station, controller):
    [entry] = station.get_json(f"coverage?site={controller}")["controllers"]
    return entry["intervals"]


def list_states(station, controller):
    """Returns the state and the message count of each interval."""
    return [(item["state"], item["message_count"]) for item in get_intervals(station, controller)]


def list_reading_alarms(station):
    return READING_ALARMS & station.get_alarms().keys()


def get_site_recovery(station, controller):
    recovery = station.get_json("recovery")["recovery"] or {"sites": []}
    return next((site for site in recovery["sites"] if site["controller"] == controller), {})


def test_restarts_of_intact_nodes_raise_no_alarm(local_mesh, station):
    station.start_server()
    station.deliver_readings(b"1", b"2", b"3")
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
        local_mesh.start_nodes(node_id)
        station.deliver_readings(b"after a restart")

    unverified = ("unverified", None)
    assert list_states(station, RELAY) == [
        unverified, ("complete", 4), unverified, ("complete", 1), unverified
    ]
    readings = station.get_json("readings")["readings"]
    first_boot = get_intervals(station, RELAY)[1]
    assert f"{first_boot['stream']}-{first_boot['first_sequence']}" == readings[0]["message_id"]
    assert (first_boot["from_us"], first_boot["to_us"]) == (
        readings[0]["sent_us"], readings[3]["sent_us"]
    )
    assert all(0 < reading["sent_error_us"] < 10e6 for reading in readings)
    assert list_states(station, LEAF) == [unverified], "it is listed, but was never heard"
    assert list_reading_alarms(station) == set()
    assert station.get_json("recovery") == {"recovery": None}


def test_command_gives_the_answer_of_the_api_without_the_daemon(local_mesh, station):
    station.update_site(RELAY, site="Long Acre")
    station.deliver_readings(b"1", b"2")
    local_mesh.stop_node(PUMP)
    station.start_server()
    sites = f"--sites={station.site_list_path}"
    answer = json.loads(station.run_command("coverage", sites, "--json").stdout)
    assert answer["controllers"] == station.get_json("coverage")["controllers"]
    assert [entry["controller"] for entry in answer["controllers"]] == [RELAY, LEAF, THIEF]
    lines = station.run_command("coverage", sites, "--state=complete").stdout.splitlines()
    assert lines[1] == f'Controller {RELAY} "Long Acre"'
    assert [line.split()[::3] for line in lines[2:]] == [["complete", "2"]]
    assert "state must be" in station.run_command("coverage", "--state=x", expected_status=2).stderr


def test_pruned_readings_are_neither_complete_nor_requested_again(local_mesh, station):
    station.start_server()
    station.deliver_readings(b"1", b"2", b"3")
    through = station.get_json("readings")["readings"][1]["cursor"]
    pump = local_mesh.connect_client(PUMP)
    assert pump.call_method("prune", through=through)["deleted_count"] == 2
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    local_mesh.start_nodes(PUMP, RELAY)
    station.deliver_readings(b"4")
    assert list_states(station, RELAY)[1:3] == [("pruned", 2), ("complete", 1)]
    assert station.get_reading_texts() == ["3", "4"]
    assert list_reading_alarms(station) == set()


def test_empty_pump_reports_what_is_recovered_awaited_and_lost(local_mesh, station):
    station.update_site(RELAY, site="Long Acre")
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"of a controller that is off later", source=THIEF)
    for _ in range(3):
        station.deliver_readings(*[bytes(200)] * 450)
    pump = local_mesh.connect_client(PUMP)
    command = pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    assert pump.await_message(command["message_id"], RELAY) == "acknowledged"
    station.deliver_readings(b"follows any report of the open")
    station.start_server()
    [_, (_, acknowledged_count), _] = list_states(station, RELAY)
    assert acknowledged_count > 1350
    station.stop_server()
    local_mesh.stop_node(THIEF)
    replace_directory(local_mesh, PUMP)
    lost_at_us = time.time() * 1e6
    start_pump(local_mesh)
    station.start_server()
    local_mesh.connect_client(RELAY).send_message(b"first contact")

    wait_until(lambda: get_site_recovery(station, RELAY).get("recovered"))
    pause_process(local_mesh.nodes[RELAY])
    local_mesh.stop_node(PUMP)
    start_pump(local_mesh)
    site = get_site_recovery(station, RELAY)
    counts = [site[name]["message_count"] for name in ("recovered", "awaited", "lost")]
    assert sum(counts) == acknowledged_count
    assert site["lost"]["to_us"] <= site["recovered"]["from_us"] <= site["recovered"]["to_us"]
    assert site["recovered"]["to_us"] <= site["awaited"]["from_us"] <= lost_at_us
    alarms = station.get_alarms()
    assert f"\nfieldmesh_refill_backlog_messages {counts[1]}\n" in (
        station.send_request("/metrics")[1].decode()
    )
    assert get_diagnostics(station, RELAY)["refill_count"] == counts[1]
    assert f"{counts[1]} messages remain" in alarms["refill_in_progress"]
    assert f'lost: {counts[2]} messages of 1 controller(s) ({RELAY} "Long Acre")' in (
        alarms["disk_lost"]
    )
    assert not get_site_recovery(station, THIEF)["has_reported"]
    text = station.run_command("coverage", f"--sites={station.site_list_path}").stdout
    assert text.startswith(f"Notice: {alarms['disk_lost']}.")

    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"back", source=THIEF)
    wait_until(lambda: get_site_recovery(station, RELAY)["valve_closed"])
    wait_until(lambda: list_reading_alarms(station) == {"disk_lost", "readings_lost"})
    recovery = station.get_json("recovery")["recovery"]
    assert (recovery["kind"], recovery["awaited_count"]) == ("empty", 0)
    found_count = recovery["recovered_count"] + recovery["lost_count"]
    assert found_count == acknowledged_count + 1, "with THIEF's"
    assert recovery["lost_count"] == station.get_json("gaps")["gaps"][0]["message_count"]
    assert not local_mesh.connect_client(RELAY).call_method("valve_state")["open"]


def test_restored_pump_reports_its_backup_and_the_refill(local_mesh, station, tmp_path):
    station.deliver_readings(b"in the backup")
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"refilled 1", b"refilled 2")
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    start_pump(local_mesh)
    station.start_server()
    assert "restored or copied database" in station.get_alarms()["disk_lost"]
    station.deliver_readings(b"new")
    recovery = station.get_json("recovery")["recovery"]
    assert recovery["last_kept_us"] == station.get_json("readings")["readings"][0]["received_us"]
    assert [recovery[f"{name}_count"] for name in ("recovered", "awaited", "lost")] == [2, 0, 0]
    assert get_site_recovery(station, RELAY)["unknown"] is None
    assert list_states(station, RELAY)[1:-1] == [("complete", 4)]
    assert list_reading_alarms(station) == {"disk_lost"}


def test_readings_that_both_disks_have_lost_are_outside_coverage(local_mesh, station, tmp_path):
    station.deliver_readings(b"in the backup")
    station.run_command("backup", tmp_path / "backup")
    time.sleep(2)
    station.deliver_readings(b"lost")
    lost_at_us = time.time() * 1e6
    time.sleep(2)
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    replace_directory(local_mesh, RELAY)
    start_pump(local_mesh, RELAY)
    station.deliver_readings(b"first of the new disk")
    station.start_server()
    _, before, unverified, after, _ = get_intervals(station, RELAY)
    assert [item["state"] for item in (before, unverified, after)] == [
        "complete", "unverified", "complete"
    ]
    assert unverified["from_us"] < lost_at_us < unverified["to_us"]
    bounds = {name: unverified[name] for name in ("from_us", "to_us")}
    assert get_site_recovery(station, RELAY)["unknown"] == bounds
    assert f"whose log is new or empty ({RELAY})" in station.get_alarms()["disk_lost"]
    assert list_reading_alarms(station) == {"disk_lost"}, "no loss is proven, or long"

    # The same interval raises the alarm if it is longer than a restart can take.
    local_mesh.stop_node(PUMP)
    with closing(sqlite3.connect(station.directory / "station.db")) as database, database:
        database.execute(
            """UPDATE ranges SET first_sent_ms = first_sent_ms - 600000,
                                 last_sent_ms = last_sent_ms - 600000
               WHERE last_sent_ms * 1000 < ?""",
            (lost_at_us,),
        )
    assert f"({RELAY})" in station.get_alarms()["readings_unverified"]
    [gap] = station.get_json("gaps")["uncounted_gaps"]
    assert (gap["controller"], gap["unverified"], gap["to_us"]) == (RELAY, True, after["from_us"])


def test_new_device_after_a_restore_raises_no_loss(local_mesh, station, tmp_path):
    station.deliver_readings(b"in the backup")
    station.run_command("backup", tmp_path / "backup")
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    start_pump(local_mesh, THIEF)
    station.deliver_readings(b"first", source=THIEF)
    station.start_server()
    assert [state for state, _ in list_states(station, THIEF)] == [
        "unverified", "complete", "unverified"
    ]
    assert list_reading_alarms(station) == {"disk_lost"}


def test_backup_that_lacks_a_controller_raises_no_alarm_for_another(local_mesh, station, tmp_path):
    station.deliver_readings(b"in the backup")
    station.run_command("backup", tmp_path / "backup")
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"refilled", source=THIEF)
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    start_pump(local_mesh)
    for node_id in (THIEF, RELAY):
        station.deliver_readings(b"new", source=node_id)
    station.start_server()
    for node_id in (THIEF, RELAY):
        assert list_states(station, node_id)[1:-1] == [("complete", 2)]
    assert list_reading_alarms(station) == {"disk_lost"}


def test_coverage_of_a_revoked_controller_ends_with_the_backup(
    local_mesh, station, run_on_node, tmp_path
):
    local_mesh.start_nodes(LEAF, THIEF)
    station.deliver_readings(b"in the backup", source=THIEF)
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"lost", source=THIEF)
    local_mesh.stop_node(THIEF)
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    run_on_node(RELAY, "submit", local_mesh.network / "revoke.order")
    local_mesh.start_nodes(PUMP)
    station.start_server()
    wait_until(lambda: local_mesh.get_status(PUMP)["revoked_count"] == 1)
    assert list_states(station, THIEF)[1:] == [("complete", 1), ("unverified", None)]
    assert not get_site_recovery(station, THIEF)["has_reported"]
    assert get_site_recovery(station, THIEF)["revoked"]


def test_empty_pump_names_a_replaced_controller(local_mesh, station, run_on_node):
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"lost", source=THIEF)
    station.deliver_readings(b"refilled")
    local_mesh.stop_node(THIEF)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    station.update_site(THIEF, id=40, replaced_ids=[THIEF])
    replace_directory(local_mesh, PUMP)
    start_pump(local_mesh)
    station.start_server()
    station.deliver_readings(b"new")
    assert f"which cannot send them again ({THIEF})" in station.get_alarms()["disk_lost"]
    assert THIEF in [entry["controller"] for entry in station.get_json("coverage")["controllers"]]
