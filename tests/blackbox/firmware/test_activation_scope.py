"""An activation by `--pump` selects the controllers that the pump has when it is signed."""

import os

import pytest
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import ROSTER, SCENARIO
from support.update_files import UpdateSigner, get_firmware_status, start_with_installer

ENVIRONMENT = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
# Pump 1 has the controllers 2 to 4. Pump 5 has none.
CONTROLLER_IDS = (2, 3, 4)
PRESENT_TABLE_ISSUE = mark_known_issue("a controller finds its own move in the present table")


@pytest.fixture
def provisioned_network(run_fieldmesh, tmp_path):
    (tmp_path / "roster.csv").write_text(ROSTER + "5,pump,0,30,\n")
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    for command in ("authority init", "provision roster.csv --output identities"):
        run_fieldmesh(*command.split(), "--authority=own", cwd=tmp_path, env=ENVIRONMENT)
    return tmp_path


@pytest.mark.parametrize(
    ("earlier_order", "pump_id", "later_order", "expected_ids"),
    [
        ("rotate", 5, "move 1 --to 5", []),
        ("rotate", 5, "move 3 --to 5", []),
        ("move 1 --to 5", 5, "rotate", [2, 3, 4]),
        ("move 1 --to 5", 1, "rotate", [2, 3, 4]),
        ("move 3 --to 5", 5, "rotate", [3]),
        ("move 3 --to 5", 1, "rotate", [2, 4]),
        ("replace 1 --with 9", 9, "rotate", [2, 3, 4]),
        pytest.param("move 3 --to 5", 1, "move 3 --to 1", [2, 4], marks=PRESENT_TABLE_ISSUE),
        pytest.param("rotate", 1, "move 3 --to 5", [2, 3, 4], marks=PRESENT_TABLE_ISSUE),
    ],
)
def test_no_move_starts_an_image(
    local_mesh, run_fieldmesh, run_on_node, earlier_order, pump_id, later_order, expected_ids
):
    def submit_order(command):
        path = local_mesh.directory / f"{os.urandom(4).hex()}.order"
        arguments = (*command.split(), "--yes", "--authority=own")
        path.write_text(run_fieldmesh(*arguments, cwd=local_mesh.network, env=ENVIRONMENT).stdout)
        for node_id in CONTROLLER_IDS:
            run_on_node(node_id, "submit", path)

    for node_id in CONTROLLER_IDS:
        start_with_installer(local_mesh, node_id, "box", "true")
    signer = UpdateSigner(run_fieldmesh, local_mesh)
    image = signer.sign_image(b"code", "box")
    submit_order(earlier_order)
    for path in (image, signer.run_command("activate", image, "--pump", pump_id)):
        for node_id in CONTROLLER_IDS:
            run_on_node(node_id, "firmware", "stage", path)
    submit_order(later_order)
    states = {id: get_firmware_status(local_mesh, id)["state"] for id in CONTROLLER_IDS}
    selected_ids = [id for id, state in states.items() if state != "staged"]
    if set(selected_ids) ^ set(expected_ids) == {3}:
        raise KnownIssueError(f"the later order leaves controller 3 {states[3]}")
    assert selected_ids == expected_ids
