"""A farm of 4c7dd4c with a backlog, moves, a revocation, a gap and queued commands opens whole."""

import json
import shutil
from contextlib import closing

import pytest
from released import released_data
from released.released_farm import (
    BACKLOG,
    BACKLOGGED,
    CANCEL_REQUEST_ID,
    COMPLETED_REQUESTS,
    CONTROLLERS,
    DELIVERED_MESSAGE,
    HOME_PUMP,
    MOVED,
    PUMPS,
    QUEUED_MESSAGE,
    QUEUED_REQUESTS,
    RETURNED,
    REVOKED,
    TEMPORARY_PUMP,
    WRAPPED,
    create_station,
    query_pump,
    submit_request,
)
from released.released_moves import deliver_readings, make_readings
from support.local_mesh import wait_until


@pytest.fixture
def provisioned_network(tmp_path):
    released_data.extract_archive("4c7dd4c_farm", tmp_path)
    return tmp_path


@pytest.fixture
def answers(provisioned_network):
    return json.loads((provisioned_network / "answers.json").read_text())


def upgrade_nodes(mesh, *node_ids):
    for node_id in node_ids:
        released_data.install_data_directory(mesh, node_id)
    mesh.start_nodes(*node_ids)


def assert_same_fields(actual_items, released_items):
    """A later version may add fields."""
    assert len(actual_items) == len(released_items)
    for actual, released in zip(actual_items, released_items):
        assert {name: actual[name] for name in released} == released


def deliver_new_readings(mesh):
    for controller_id in CONTROLLERS:
        deliver_readings(mesh, controller_id, make_readings(controller_id, "new"))


def list_texts(readings, controller_id):
    return [
        reading["text"].encode() for reading in readings if reading["controller"] == controller_id
    ]


def make_phases(controller_id, *phases):
    return [payload for phase in phases for payload in make_readings(controller_id, phase)]


@pytest.mark.parametrize("pump_id", PUMPS)
def test_isolated_pump_gives_the_released_answers(local_mesh, answers, pump_id):
    upgrade_nodes(local_mesh, pump_id)
    released, actual = answers["pumps"][str(pump_id)], query_pump(local_mesh, pump_id)
    assert released["readings"] and bool(released["gaps"]) == (pump_id == HOME_PUMP)
    assert_same_fields(actual["readings"], released["readings"])
    assert_same_fields(actual["gaps"], released["gaps"])
    assert actual["export"] == released["export"]
    assert local_mesh.get_status(pump_id)["key_id"] == answers["key_id"]
    assert local_mesh.connect_client(pump_id).call_method("revocations")["revoked"] == [REVOKED]


def test_backlog_follows_the_released_cursor_and_nothing_is_copied(local_mesh, answers):
    upgrade_nodes(local_mesh, *PUMPS, *CONTROLLERS)
    assert local_mesh.get_status(MOVED)["pump"] == TEMPORARY_PUMP
    deliver_new_readings(local_mesh)

    new_readings = {}
    for pump_id in PUMPS:
        released = answers["pumps"][str(pump_id)]
        station = create_station(local_mesh, pump_id)
        station.start_server()
        page = station.get_json(f"readings?limit=1000&after={released['readings'][-1]['cursor']}")
        new_readings[pump_id] = page["readings"]
        assert_same_fields(station.get_json("gaps")["gaps"], released["gaps"])
        assert not {"readings_unverified", "disk_lost"} & station.get_alarms().keys()

    backlog = [reading for reading in new_readings[HOME_PUMP] if "backlog" in reading["text"]]
    assert [reading["message_id"] for reading in backlog] == answers["backlog_ids"]
    for controller_id in CONTROLLERS:
        owner, other = (
            (TEMPORARY_PUMP, HOME_PUMP) if controller_id == MOVED else (HOME_PUMP, TEMPORARY_PUMP)
        )
        expected = BACKLOG * (controller_id == BACKLOGGED) + make_readings(controller_id, "new")
        assert list_texts(new_readings[owner], controller_id) == expected
        assert list_texts(new_readings[other], controller_id) == []
    assert not any(reading["unordered"] for reading in new_readings[HOME_PUMP])


def test_request_ids_still_name_their_commands(local_mesh, answers):
    upgrade_nodes(local_mesh, *PUMPS)
    for request_id in COMPLETED_REQUESTS | QUEUED_REQUESTS:
        retry = submit_request(local_mesh, request_id)
        assert (retry["duplicate"], retry["message_id"]) == (
            True, answers["message_ids"][request_id]
        )
        if request_id.startswith(("applied", "running")):
            assert retry["state"] == "applied"
    pump = local_mesh.connect_client(HOME_PUMP)
    retry = pump.call_method("valve_cancel", controller=WRAPPED, request_id=CANCEL_REQUEST_ID)
    assert retry["duplicate"]


def test_queued_closes_and_messages_arrive_and_queued_opens_never_run(local_mesh, answers):
    upgrade_nodes(local_mesh, *PUMPS, *CONTROLLERS)
    wait_until(lambda: submit_request(local_mesh, "queued close")["state"] == "applied")
    pump = local_mesh.connect_client(HOME_PUMP)
    assert pump.await_message(answers["message_ids"]["queued message"], BACKLOGGED) == (
        "acknowledged"
    )
    for request_id in ("queued open", "queued open of a loan"):
        wait_until(lambda: submit_request(local_mesh, request_id)["state"] != "queued")
        assert submit_request(local_mesh, request_id)["state"] != "applied"
    for controller_id in CONTROLLERS:
        assert not local_mesh.connect_client(controller_id).call_method("valve_state")["open"]
    payloads = local_mesh.connect_client(BACKLOGGED).read_inbox()
    expected = [DELIVERED_MESSAGE, QUEUED_MESSAGE]
    assert [payload for payload in payloads if payload in expected] == expected


def test_controller_refuses_the_released_request_id_of_an_applied_open(local_mesh):
    upgrade_nodes(local_mesh, TEMPORARY_PUMP, *CONTROLLERS)
    local_mesh.start_nodes(HOME_PUMP)  # With an empty disk.
    deliver_readings(local_mesh, BACKLOGGED, [b"contact"])
    wait_until(lambda: submit_request(local_mesh, "applied open")["state"] == "duplicate")
    assert not local_mesh.connect_client(BACKLOGGED).call_method("valve_state")["open"]


def test_emptied_temporary_pump_gets_only_the_readings_of_its_assignments(local_mesh):
    upgrade_nodes(local_mesh, HOME_PUMP, *CONTROLLERS)
    local_mesh.start_nodes(TEMPORARY_PUMP)
    expected = make_phases(MOVED, "during", "after") + make_phases(RETURNED, "during")

    def list_readings():
        with closing(local_mesh.connect_client(TEMPORARY_PUMP)) as temporary_pump:
            return sorted(payload for payload in temporary_pump.read_inbox() if b" " in payload[:2])

    wait_until(lambda: len(list_readings()) >= len(expected))
    assert list_readings() == sorted(expected)


def test_pump_starts_from_the_released_backup(local_mesh, answers):
    shutil.copytree(local_mesh.network / "backup", local_mesh.get_data_directory(HOME_PUMP))
    local_mesh.start_nodes(HOME_PUMP)
    upgrade_nodes(local_mesh, TEMPORARY_PUMP, *CONTROLLERS)
    deliver_new_readings(local_mesh)
    released = answers["pumps"][str(HOME_PUMP)]["readings"]
    readings = query_pump(local_mesh, HOME_PUMP)["readings"]
    assert_same_fields(readings[: len(released)], released)
    assert len(readings) == len(released) + len(BACKLOG) + 3 * len(make_readings(MOVED, "new"))
