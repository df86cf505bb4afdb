"""Open issues of the authority. Each test states the behaviour that the system lacks."""

import json
import shutil

from known_issues import KnownIssueError, mark_known_issue


@mark_known_issue("an offline copy has the files of an authority that has signed nothing since")
def test_copied_authority_revokes_the_current_device_of_a_site(
    run_fieldmesh, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    roster = "id,role,site,x_m,y_m\n1,pump,Weir,0,0\n2,controller,Orchard,50,30\n"
    (tmp_path / "roster.csv").write_text(roster)
    run_fieldmesh("authority", "init")
    run_fieldmesh("provision", "roster.csv")
    shutil.copytree("authority", "elsewhere/copy")
    run_fieldmesh("replace", "Orchard", "--with", "20", "--yes")

    result = run_fieldmesh("revoke", "Orchard", "--yes", "--json", "--authority", "elsewhere/copy")
    if json.loads(result.stdout)["revoked_ids"] != [20]:
        raise KnownIssueError("the order revokes the replaced device")
