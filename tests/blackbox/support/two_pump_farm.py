"""A network with two pumps, and orders that move its controllers."""

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, SCENARIO

OLD_PUMP, SUCCESSOR = 5, 9
ROSTER = f"""id,role,x_m,y_m,pump_id
{PUMP},pump,0,0,
{RELAY},controller,180,0,{OLD_PUMP}
{LEAF},controller,360,0,{OLD_PUMP}
{OLD_PUMP},pump,540,0,
"""


@pytest.fixture
def provisioned_network(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "roster.csv").write_text(ROSTER)
    run_fieldmesh("authority", "init")
    run_fieldmesh("provision", "roster.csv")
    (tmp_path / "roster.csv").write_text(f"{ROSTER}{SUCCESSOR},pump,540,10,\n")  # For the medium.
    return tmp_path


def open_valve(run_on_node, pump_id):
    options = ["--duration=20m", "--wait", "--sites=identities/sites.json"]
    run_on_node(pump_id, "valve", "open", RELAY, *options)
