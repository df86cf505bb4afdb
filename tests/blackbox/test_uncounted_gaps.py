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


def expect_uncounted_gap(station, controller):
    message = wait_until(lambda: station.get_alarms().get("readings_lost"))
    assert f"may lack an unknown number of messages of 1 controller(s) ({controller})" in message
    answer = station.get_json("gaps")
    assert answer["gaps"] == []
    assert [gap["controller"] for gap in answer["uncounted_gaps"]] == [controller]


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
    expect_uncounted_gap(station, RELAY)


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
