"""Open issues of the authority. Each test states the behaviour that the system lacks."""

import shutil

import pytest
from known_issues import KnownIssueError, mark_known_issue
from local_mesh import PUMP, RELAY, ROSTER


@pytest.fixture
def sign_move(local_mesh, run_fieldmesh, tmp_path, monkeypatch):
    def run_command(arguments):
        return run_fieldmesh("move", *arguments.split(), "--yes").stdout.strip()

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    shutil.copytree(local_mesh.network / "own", "authority")
    (tmp_path / "roster.csv").write_text(f"{ROSTER}9,pump,900,0,\n")
    run_fieldmesh("provision", "roster.csv")
    local_mesh.start_nodes(PUMP, RELAY)
    return run_command


@mark_known_issue("an order does not name the table that it replaces")
def test_copied_authority_ends_no_move_that_it_does_not_know(local_mesh, sign_move, run_on_node):
    shutil.copytree("authority", "copy")
    run_on_node(PUMP, "submit", sign_move("3 --to 9"))
    sign_move("2 --to 9 --authority copy")
    run_on_node(PUMP, "submit", sign_move("2 --back --authority copy"))
    if not local_mesh.connect_client(PUMP).call_method("revocations")["assignments"]:
        raise KnownIssueError("the move of controller 3 has ended")
