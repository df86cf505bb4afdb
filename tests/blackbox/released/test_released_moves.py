"""After an upgrade from 2455fc9, each reading still belongs to the pump that acknowledged it."""

from collections import Counter
from contextlib import closing

import pytest
from released import released_data
from released.released_farm import create_station
from released.released_moves import (
    CONTROLLERS,
    HOME_PUMP,
    MOVED,
    PUMPS,
    READINGS_PER_PHASE,
    SUCCESSOR,
    TEMPORARY_PUMP,
    WRAPPED_MOVED,
    WRAPPED_REFILLED,
    deliver_phase,
    make_readings,
)
from support.local_mesh import wait_until


@pytest.fixture
def provisioned_network(tmp_path, monkeypatch):
    released_data.extract_archive("2455fc9_loans", tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", released_data.PASSPHRASE)
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    return tmp_path


def upgrade_nodes(mesh, *node_ids):
    for node_id in node_ids:
        released_data.install_data_directory(mesh, node_id)
    mesh.start_nodes(*node_ids)


def read_gaps(mesh, pump_id):
    """Returns the lost messages of each controller, and fails on a gap without a count."""
    station = create_station(mesh, pump_id)
    station.start_server()
    answer = station.get_json("gaps")
    station.stop_server()
    assert answer["uncounted_gaps"] == []
    counts = Counter()
    for gap in answer["gaps"]:
        counts[gap["controller"]] += gap["message_count"]
    return counts


def read_readings(mesh, pump_id, controller_id):
    with closing(mesh.connect_client(pump_id)) as client:
        payloads = client.read_inbox(peek=True)
    return [payload for payload in payloads if payload.startswith(b"%d " % controller_id)]


def make_phases(controller_id, *phases):
    return [payload for phase in phases for payload in make_readings(controller_id, phase)]


def test_former_temporary_pump_with_an_empty_disk_gets_only_its_own_readings(local_mesh):
    upgrade_nodes(local_mesh, HOME_PUMP, SUCCESSOR, *CONTROLLERS)
    local_mesh.start_nodes(TEMPORARY_PUMP)
    expected = make_readings(MOVED, "during")
    wait_until(lambda: read_readings(local_mesh, TEMPORARY_PUMP, MOVED) == expected)
    wait_until(lambda: read_gaps(local_mesh, TEMPORARY_PUMP))
    deliver_phase(local_mesh, "new")

    expected = make_phases(MOVED, "before", "after", "new")
    assert read_readings(local_mesh, HOME_PUMP, MOVED) == expected
    gaps = [read_gaps(local_mesh, pump_id) for pump_id in (HOME_PUMP, TEMPORARY_PUMP, SUCCESSOR)]
    assert gaps == [{}, {WRAPPED_MOVED: READINGS_PER_PHASE}, {}]


def test_revoked_temporary_pumps_readings_are_backfilled_or_counted(
    local_mesh, run_fieldmesh, run_on_node
):
    upgrade_nodes(local_mesh, *PUMPS, *CONTROLLERS)
    deliver_phase(local_mesh, "new")
    local_mesh.stop_node(TEMPORARY_PUMP)
    order = run_fieldmesh("replace", TEMPORARY_PUMP, "--with=10", "--yes").stdout
    run_on_node(HOME_PUMP, "submit", order)

    expected = make_phases(MOVED, "before", "after", "new", "during")
    wait_until(lambda: read_readings(local_mesh, HOME_PUMP, MOVED) == expected)
    wait_until(lambda: read_gaps(local_mesh, HOME_PUMP))
    assert read_gaps(local_mesh, HOME_PUMP) == {WRAPPED_MOVED: READINGS_PER_PHASE}
    assert read_gaps(local_mesh, SUCCESSOR) == {}
    assert read_readings(local_mesh, SUCCESSOR, WRAPPED_REFILLED) == make_phases(
        WRAPPED_REFILLED, "before", "during", "after", "new"
    )
