"""An offline copy of an authority cannot know that it is outdated, and never claims otherwise."""

import re
import shutil

from support.local_mesh import PUMP, RELAY, THIEF


def test_copy_shows_its_date_and_its_order_is_reported_as_changing_nothing(
    local_mesh, run_fieldmesh, run_on_node, tmp_path, monkeypatch
):
    def get_date(authority):
        status = run_fieldmesh("authority", "status", "--authority", authority).stdout
        return re.search(r"last changed: +(\S+Z)", status)[1]

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    shutil.copytree(local_mesh.network / "own", "own")
    roster = (local_mesh.network / "roster.csv").read_text().splitlines()
    names = ("site", "Weir", "Relay", "Leaf", "Orchard")
    (tmp_path / "roster.csv").write_text("\n".join(map(",".join, zip(roster, names))))
    run_fieldmesh("authority", "withdraw", THIEF, "--authority=own")
    run_fieldmesh("provision", "roster.csv", "--authority=own")
    shutil.copytree("own", "elsewhere/copy", copy_function=shutil.copy)  # With new file times.
    copy_date = get_date("own")
    replacement = run_fieldmesh("replace", "Orchard", "--with=20", "-y", "--authority=own").stdout
    assert get_date("own") > copy_date

    result = run_fieldmesh("revoke", "Orchard", "--yes", "--authority=elsewhere/copy")
    assert f'controller {THIEF} at site "Orchard"' in result.stderr
    assert f"last changed at {copy_date}. If another copy has been used since" in result.stderr

    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(PUMP, "submit", replacement)
    result = run_on_node(PUMP, "submit", result.stdout)
    assert "changed nothing" in result.stdout + result.stderr
