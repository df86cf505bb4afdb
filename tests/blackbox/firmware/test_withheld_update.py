"""A restart must not make a pump serve an update that it has stored without witnesses."""

import os
import time

from support.local_mesh import PUMP, RELAY, THIEF, wait_until
from support.update_files import UpdateSigner, get_firmware_status

# Without the marker, the thief has the manifest after about 2 s.
OBSERVATION_TIME_S = 8


def test_update_that_is_staged_without_witnesses_stays_withheld_after_a_restart(
    station, run_fieldmesh, run_on_node
):
    """A pump that was off during a revocation has the same files and frames."""
    mesh = station.mesh
    mesh.start_nodes(THIEF)
    for node_id in (RELAY, THIEF):
        station.deliver_readings(b"before the theft", source=node_id)
    image = UpdateSigner(run_fieldmesh, mesh).sign_image(os.urandom(1000), "other")
    for node_id in (PUMP, RELAY):
        mesh.stop_node(node_id)
    mesh.start_nodes(PUMP)
    assert "withholds it" in run_on_node(PUMP, "firmware", "stage", image).stdout
    mesh.stop_node(PUMP)
    mesh.start_nodes(PUMP)
    wait_until(lambda: mesh.get_status(PUMP)["witness_count"] == 1)
    started_at = time.monotonic()
    while time.monotonic() < started_at + OBSERVATION_TIME_S:
        assert get_firmware_status(mesh, THIEF)["image"] is None
        time.sleep(0.2)
    assert mesh.get_status(PUMP)["revocations_unconfirmed"]

    run_on_node(PUMP, "confirm-restore")
    assert not (mesh.get_data_directory(PUMP) / "station.withheld").exists()
    wait_until(lambda: get_firmware_status(mesh, THIEF)["image"])
