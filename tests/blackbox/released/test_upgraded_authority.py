"""An authority of 0.2.0 has no record of the roster's changes of pump."""

import base64
import shutil
from pathlib import Path

import pytest
from released import released_data
from support.local_mesh import PUMP, RELAY


@pytest.fixture
def provisioned_network(tmp_path, monkeypatch):
    released_data.extract_archive("2455fc9", tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", released_data.PASSPHRASE)
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    return tmp_path


def test_return_from_the_rosters_pump_fails_its_commands(local_mesh, run_fieldmesh):
    # The installed identity names pump 9, as if 0.2.0 had changed the roster since its issue.
    shutil.copytree("authority", "elsewhere/copy")
    Path("earlier.csv").write_text(f"id,role,pump_id\n9,pump,\n{RELAY},controller,9\n")
    run_fieldmesh("provision", "earlier.csv", "--authority=elsewhere/copy", "--output=earlier")
    shutil.copy(f"earlier/{RELAY}.identity", "identities")
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)

    def submit_move(*destination):
        order = run_fieldmesh("move", RELAY, *destination, "--yes").stdout
        order_bytes = base64.b64decode(order.partition(":")[2])
        pump.call_method("submit", order=order_bytes.hex(), timeout_s=0)

    submit_move("--to", PUMP)
    message_id = pump.send_message(b"command", RELAY)
    submit_move("--back")
    local_mesh.start_nodes(RELAY)
    assert pump.await_message(message_id, RELAY) == "failed"
