"""A station reports the readings that are lost although no node can count them."""

import shutil
import signal

from local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until


def replace_directory(mesh, node_id, backup=None):
    """The node must be stopped."""
    shutil.rmtree(mesh.get_data_directory(node_id))
    if backup:
        shutil.copytree(backup, mesh.get_data_directory(node_id))


def back_up_pump(mesh, backup):
    mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copytree(mesh.get_data_directory(PUMP), backup)
    mesh.start_nodes(PUMP)


def expect_gap_without_count(station, controller, alarm, text):
    assert text in wait_until(lambda: station.get_alarms().get(alarm))
    assert {"readings_lost", "readings_unverified"} & set(station.get_alarms()) == {alarm}
    answer = station.get_json("gaps")
    assert answer["gaps"] == []
    assert [(gap["controller"], gap["unverified"]) for gap in answer["uncounted_gaps"]] == [
        (controller, alarm == "readings_unverified")]


def expect_uncounted_gap(station, controller):
    text = f"may lack an unknown number of messages of 1 controller(s) ({controller})"
    expect_gap_without_count(station, controller, "readings_lost", text)


def expect_unverified_gap(station, controller):
    expect_gap_without_count(station, controller, "readings_unverified", f"({controller})")


def test_restored_pump_reports_a_controller_with_an_empty_disk(local_mesh, station, tmp_path):
    local_mesh.start_nodes(LEAF)  # A restored pump waits for most of its controllers.
    station.deliver_readings(b"in the backup", source=LEAF)
    back_up_pump(local_mesh, tmp_path / "backup")
    station.deliver_readings(b"lost")
    for node_id, backup in ((PUMP, tmp_path / "backup"), (RELAY, None)):
        local_mesh.stop_node(node_id)
        replace_directory(local_mesh, node_id, backup)
    local_mesh.start_nodes(PUMP, RELAY)
    station.start_server()
    expect_uncounted_gap(station, RELAY)


def test_another_controller_shows_that_an_empty_pump_had_a_disk(local_mesh, station):
    local_mesh.start_nodes(LEAF)
    station.deliver_readings(b"refilled", source=LEAF)
    station.deliver_readings(b"lost")
    for node_id in (LEAF, PUMP, RELAY):
        local_mesh.stop_node(node_id)
    for node_id in (PUMP, RELAY):
        replace_directory(local_mesh, node_id)
    local_mesh.start_nodes(PUMP, RELAY)
    station.deliver_readings(b"first of the new disk")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP, LEAF)
    station.start_server()
    expect_unverified_gap(station, RELAY)


def test_device_that_is_installed_after_a_restore_raises_no_loss(local_mesh, station, tmp_path):
    local_mesh.start_nodes(LEAF)
    station.deliver_readings(b"in the backup", source=LEAF)
    back_up_pump(local_mesh, tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    local_mesh.start_nodes(PUMP, THIEF)
    station.deliver_readings(b"first", source=THIEF)
    station.start_server()
    expect_unverified_gap(station, THIEF)


def test_restored_pump_reports_a_revoked_controller(local_mesh, station, run_on_node, tmp_path):
    local_mesh.start_nodes(LEAF, THIEF)
    station.deliver_readings(b"in the backup", source=THIEF)
    back_up_pump(local_mesh, tmp_path / "backup")
    station.deliver_readings(b"lost", source=THIEF)
    for node_id in (THIEF, PUMP):
        local_mesh.stop_node(node_id)
    replace_directory(local_mesh, PUMP, tmp_path / "backup")
    run_on_node(RELAY, "submit", local_mesh.network / "revoke.order")
    local_mesh.start_nodes(PUMP)
    station.start_server()
    expect_uncounted_gap(station, THIEF)
