"""After an upgrade from 2455fc9, each reading still belongs to the pump that acknowledged it."""

from collections import Counter
from contextlib import closing

import pytest
from released import released_data
from support.local_mesh import wait_until
from released.released_farm import create_station
from released.released_loans import (
    BORROWER,
    CONTROLLERS,
    LENDER,
    LENT,
    PUMPS,
    READINGS_PER_PHASE,
    SUCCESSOR,
    WRAPPED_LENT,
    WRAPPED_REFILLED,
    deliver_phase,
    make_readings,
)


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


def test_former_borrower_with_an_empty_disk_gets_only_its_own_readings(local_mesh):
    upgrade_nodes(local_mesh, LENDER, SUCCESSOR, *CONTROLLERS)
    local_mesh.start_nodes(BORROWER)
    wait_until(lambda: read_readings(local_mesh, BORROWER, LENT) == make_readings(LENT, "during"))
    wait_until(lambda: read_gaps(local_mesh, BORROWER))
    deliver_phase(local_mesh, "new")

    assert read_readings(local_mesh, LENDER, LENT) == make_phases(LENT, "before", "after", "new")
    gaps = [read_gaps(local_mesh, pump_id) for pump_id in (LENDER, BORROWER, SUCCESSOR)]
    assert gaps == [{}, {WRAPPED_LENT: READINGS_PER_PHASE}, {}]


def test_revoked_borrowers_readings_are_backfilled_or_counted(
    local_mesh, run_fieldmesh, run_on_node
):
    upgrade_nodes(local_mesh, *PUMPS, *CONTROLLERS)
    deliver_phase(local_mesh, "new")
    local_mesh.stop_node(BORROWER)
    run_on_node(LENDER, "submit", run_fieldmesh("replace", BORROWER, "--with=10", "--yes").stdout)

    expected = make_phases(LENT, "before", "after", "new", "during")
    wait_until(lambda: read_readings(local_mesh, LENDER, LENT) == expected)
    wait_until(lambda: read_gaps(local_mesh, LENDER))
    assert read_gaps(local_mesh, LENDER) == {WRAPPED_LENT: READINGS_PER_PHASE}
    assert read_gaps(local_mesh, SUCCESSOR) == {}
    assert read_readings(local_mesh, SUCCESSOR, WRAPPED_REFILLED) == make_phases(
        WRAPPED_REFILLED, "before", "during", "after", "new"
    )
