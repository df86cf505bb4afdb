"""A farm of ff148ba6 with programs, valve commands, a duty key and orders opens whole."""

import json

import pytest
from released import released_data
from released.released_farm import create_station
from released.released_irrigation import (
    CONTROLLERS,
    DUTY_PASSPHRASE,
    DUTY_REVOKED,
    HOME_PUMP,
    MOVED,
    NORTH,
    OTHER_PUMP,
    PUMPS,
    REVOKED,
    SECOND_NORTH,
    SOUTH,
    query_station,
)
from released.released_moves import deliver_readings, make_readings
from released.test_released_farm import assert_same_fields, upgrade_nodes
from support.local_mesh import wait_until


@pytest.fixture
def provisioned_network(tmp_path):
    released_data.extract_archive("ff148ba6_irrigation", tmp_path)
    return tmp_path


@pytest.fixture
def answers(provisioned_network):
    return json.loads((provisioned_network / "answers.json").read_text())


def select_fields(items, *names):
    return [{name: item[name] for name in names} for item in items]


def assert_released_answers(station, answers):
    station.start_server()
    actual = query_station(station)
    assert_same_fields(actual["readings"], answers["readings"])
    assert actual["export"] == answers["export"]
    assert_same_fields(
        actual["programs"], select_fields(answers["programs"], "name", "start", "steps", "paused")
    )
    # The starts since the recording are further runs.
    assert_same_fields(
        actual["runs"][-2:], select_fields(answers["runs"], "program", "start_us", "state")
    )
    for controller_id, commands in actual["commands"].items():
        released = answers["commands"][str(controller_id)]
        assert_same_fields(
            commands[-len(released):], select_fields(released, "message_id", "action", "state")
        )
    released_rows = answers["irrigation_export"].splitlines()
    assert len(released_rows) > 1
    assert actual["irrigation_export"].splitlines()[:len(released_rows)] == released_rows
    station.stop_server()


def test_pump_gives_the_released_answers(local_mesh, answers):
    upgrade_nodes(local_mesh, HOME_PUMP)
    status = local_mesh.get_status(HOME_PUMP)
    assert (status["epoch"], status["key_id"]) == (answers["epoch"], answers["key_id"])
    assert not status["storage_error"]
    station = create_station(local_mesh, HOME_PUMP)
    assert_released_answers(station, answers)
    assert "irrigator" in station.run_command("token", "list").stdout


def test_restored_backup_gives_the_released_answers(local_mesh, answers):
    station = create_station(local_mesh, HOME_PUMP)
    station.run_command("restore", local_mesh.network / "backup")
    local_mesh.start_nodes(HOME_PUMP)
    assert local_mesh.get_status(HOME_PUMP)["epoch"] == answers["epoch"]
    assert_released_answers(station, answers)


def test_backup_is_exported_without_a_migration(local_mesh, answers):
    station = create_station(local_mesh, HOME_PUMP)
    station.directory = local_mesh.network / "backup"
    export = station.run_command("export", "--sites", station.site_list_path)
    assert export.stdout == answers["export"]


def test_nodes_keep_the_orders_and_take_another_of_the_duty_key(
    local_mesh, run_fieldmesh, run_on_node, monkeypatch
):
    upgrade_nodes(local_mesh, *PUMPS, *CONTROLLERS)
    for node_id in local_mesh.nodes:
        revocations = local_mesh.connect_client(node_id).call_method("revocations")
        assert sorted(revocations["revoked"]) == [REVOKED, DUTY_REVOKED]
    assert local_mesh.get_status(MOVED)["pump"] == OTHER_PUMP
    assert "dry_percent=30" in run_on_node(NORTH, "config", "show").stdout
    deliver_readings(local_mesh, NORTH, make_readings(NORTH, "new"))
    payloads = local_mesh.connect_client(HOME_PUMP).read_inbox()
    expected = [make_readings(NORTH, phase) for phase in ("before", "after", "new")]
    assert [payload for payload in payloads if payload.startswith(b"2 ")] == sum(expected, [])

    monkeypatch.setenv("FIELDMESH_DUTY_PASSPHRASE", DUTY_PASSPHRASE)
    monkeypatch.chdir(local_mesh.network)
    run_fieldmesh("revoke", SECOND_NORTH, "--duty-key=duty.key", "--yes", "-o", "new.order")
    run_on_node(HOME_PUMP, "submit", "new.order")
    wait_until(lambda: local_mesh.get_status(SOUTH)["revoked_count"] == 3)
