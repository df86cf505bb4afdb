"""Offline commands sign all that they say, also when they are interrupted or repeated."""

import json
import subprocess
from pathlib import Path

import pytest

ROSTER = "id,role,pump_id\n1,pump,\n2,pump,\n10,controller,1\n11,controller,1\n12,controller,1\n"


@pytest.fixture
def run_json(run_fieldmesh, tmp_path, monkeypatch):
    def run_command(command, *arguments, **options):
        result = run_fieldmesh(*command.split(), *arguments, "--json", input="", **options)
        return json.loads(result.stdout)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    Path("roster.csv").write_text(ROSTER)
    run_command("authority init")
    run_command("provision roster.csv")
    return run_command


def add_devices(run_json, rows):
    Path("more.csv").write_text("id,role,pump_id\n1,pump,\n" + "".join(rows))
    run_json("provision more.csv")


def sign_moves(run_json, command):
    order = run_json("inspect", run_json(f"{command} --yes")["order"])
    return {move["id"]: move["pump"] for move in order["assignments"]}


def test_cumulative_rotation_signs_moves_that_do_not_fit_in_a_second_order(run_json):
    add_devices(run_json, (f"{node_id},controller,1\n" for node_id in range(100, 400)))
    run_json("move --to 2 --yes", *range(100, 400))
    run_json("revoke --allow-unknown --yes", *range(1000, 9000))
    lines = run_json("rotate --cumulative --yes")["order"].splitlines()
    revocation, rotation = (run_json("inspect", line) for line in lines)
    assert revocation["revoked_ids"] == list(range(1000, 9000))
    assert [move["id"] for move in rotation["assignments"]] == list(range(100, 400))
    assert (rotation["rotation_count"], rotation["revoked_ids"]) == (1, [])


def test_spare_does_not_keep_its_own_move(run_json):
    sign_moves(run_json, "move 11 12 --to 2")
    for _ in range(2):
        assert sign_moves(run_json, "replace 10 --with 11 --spare") == {12: 2}


def test_replacement_inherits_the_move_of_a_device_that_was_revoked_earlier(run_json):
    sign_moves(run_json, "move 10 --to 2")
    run_json("revoke 10 --yes")
    sign_moves(run_json, "move 11 --to 2")
    assert sign_moves(run_json, "replace 10 --with 20") == {11: 2, 20: 2}


def test_repeated_replacement_refuses_another_key(run_json):
    key = run_json("device keygen")["public_key"]
    run_json("replace 10 --with 20 --yes")
    result = run_json("replace 10 --with 20 --yes --public-key", key, expected_status=2)
    assert "another key" in result["error"]


def test_return_can_be_signed_again(run_json):
    sign_moves(run_json, "move 1 10 --to 2")
    assert run_json("move 1 --back --yes") == run_json("move 1 --back --yes")
    assert "no move names" in run_json("move 11 --back --yes", expected_status=2)["error"]


def test_withdrawal_does_not_exceed_the_pump_limit(run_json):
    run_json("revoke 2 --yes")
    add_devices(run_json, (f"{node_id},pump,\n" for node_id in range(100, 227)))
    assert "129 pumps" in run_json("authority withdraw 2", expected_status=2)["error"]
    assert run_json("authority status")["revoked_ids"] == [2]


@pytest.mark.parametrize(
    ("passphrase", "status"), [("€€€", 2), ("e\u0301" * 7, 2), ("€" * 8, 0)], ids=ascii
)
def test_passphrase_length_counts_characters(run_json, passphrase, status):
    environment = {"FIELDMESH_PASSPHRASE": passphrase}
    run_json("authority init --authority new", env=environment, expected_status=status)


def test_rerun_reports_the_change_of_pump_of_a_failed_run(run_json):
    Path("roster.csv").write_text(ROSTER.replace("10,controller,1", "10,controller,2"))
    site_list = Path("identities/sites.json")
    site_list.unlink()
    site_list.mkdir()
    run_json("provision roster.csv", expected_status=1)
    site_list.rmdir()
    assert run_json("provision roster.csv")["reassigned_ids"] == [10]
    assert run_json("provision roster.csv")["reassigned_ids"] == []


def test_rerun_syncs_the_files_of_an_interrupted_run(run_json, bin_directory):
    command = ["strace", "--trace=syncfs", bin_directory / "fieldmesh", "provision", "roster.csv"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "Wrote 0 secret" in result.stdout
    assert "syncfs(" in result.stderr


@pytest.mark.parametrize("delimiter", ",;\t", ids=ascii)
def test_ambiguous_metres_are_refused_with_any_delimiter(run_json, delimiter):
    roster = "id,role,x_m,y_m\n1,pump,900,0\n10,controller,4.900,{}\n".replace(",", delimiter)
    Path("roster.csv").write_text(roster.format(40))
    error = run_json("provision roster.csv --dry-run", expected_status=2)["error"]
    assert "4.900" in error and "ambiguous" in error
    Path("roster.csv").write_text(roster.format(40.5))
    assert run_json("provision roster.csv --dry-run")["sites"][2]["x_m"] == 4.9


def test_installed_spare_gets_the_nearest_pump(run_json):
    roster = "id,role,x_m,y_m,spare\n1,pump,0,0,\n2,pump,5000,0,\n30,controller,{}\n"
    for cells in (",,yes", "5050,0,"):
        Path("roster.csv").write_text(roster.format(cells))
        result = run_json("provision roster.csv")
    assert result["reassigned_ids"] == [30]
    assert run_json("inspect identities/30.identity")["pump_id"] == 2


def test_replacement_of_a_spare_is_a_spare(run_json):
    roster = "id,role,site,spare\n1,pump,,\n{},controller,Store,yes\n"
    Path("roster.csv").write_text(roster.format(30))
    run_json("provision roster.csv")
    run_json("replace 30 --with 31 --yes")
    Path("roster.csv").write_text(roster.format(31))
    assert run_json("provision roster.csv --dry-run")["sites"][-1]["spare"]
    run_json("authority backup backup.json")
    run_json("replace 10 --with 31 --spare --yes")
    sites = json.loads(Path("identities/sites.json").read_text())["sites"]
    replaced_ids = {site["id"]: site.get("replaced_ids") for site in sites}
    assert (replaced_ids[31], replaced_ids[30]) == ([10], None)
    run_json("authority restore backup.json --authority new")
    run_json("authority recover --authority new --assume-current -y --sites identities/sites.json")


@pytest.mark.parametrize(
    ("command", "text"),
    [
        ("provision", "Devices\n20,controller,1\nid,role,pump\n1,pump\n"),
        ("revoke --yes --file", "Lost,\n10,gate\nid,note\n11,ditch\n"),
        ("revoke --yes --file", "Lost\nAsh\nSite\nYew\n"),
    ],
)
def test_device_above_the_header_is_refused(run_json, command, text):
    Path("roster.csv").write_text("id,role,site\n1,pump,\n10,controller,Ash\n11,controller,Yew\n")
    run_json("provision roster.csv")
    Path("sorted.csv").write_text(text)
    assert "row 2 names a device" in run_json(command, "sorted.csv", expected_status=2)["error"]


@pytest.mark.parametrize("old_id", [1, 10, 11])
def test_unsubmitted_replacement_can_be_withdrawn(run_json, old_id):
    sign_moves(run_json, "move 1 10 --to 2")
    expected = {path: path.read_bytes() for path in Path("identities").glob("*.identity")}
    run_json(f"replace {old_id} --with 20 --yes")
    assert run_json("authority withdraw", old_id)["revoked_ids"] == []
    assert run_json("provision roster.csv")["updated_count"] == 0
    assert {path: path.read_bytes() for path in expected} == expected
    assert run_json("move 12 --to 2 --dry-run")["listed_ids"] == []
    assert sign_moves(run_json, "move 12 --to 2") == {1: 2, 10: 2, 12: 2}
    assert "--spare" in run_json("replace 12 --with 20 --yes", expected_status=2)["error"]


def test_replacement_that_a_later_move_repeats_cannot_be_withdrawn(run_json):
    run_json("replace 1 --with 20 --yes")
    sign_moves(run_json, "move 12 --to 2")
    assert "builds on" in run_json("authority withdraw 1", expected_status=2)["error"]


def test_controller_does_not_return_to_a_revoked_pump(run_json):
    sign_moves(run_json, "move 10 --to 2")
    run_json("revoke 1 --yes")
    assert "which is revoked" in run_json("move 10 --back --yes", expected_status=2)["error"]


def test_two_id_columns_are_ambiguous(run_json):
    Path("lost.csv").write_text("ID,Device ID\n1,12\n")
    assert "could both" in run_json("revoke --file lost.csv --yes", expected_status=2)["error"]


def test_backup_is_written_on_a_file_system_without_exclusive_renames(run_json, bin_directory):
    injection = ["strace", "--trace=renameat2", "--inject=renameat2:error=EINVAL"]
    command = [*injection, bin_directory / "fieldmesh", "authority", "backup", "backup.json"]
    assert subprocess.run(command, capture_output=True).returncode == 0
    assert "already exists" in subprocess.run(command, capture_output=True, text=True).stderr
    assert [path.name for path in Path().glob("backup*")] == ["backup.json"]
    run_json("authority restore backup.json --authority new")


@pytest.mark.parametrize(("old_id", "new_id"), [(1, 2), (10, 13)])
def test_withdrawal_restores_a_running_device_that_was_taken_as_a_spare(run_json, old_id, new_id):
    def read_sites():
        sites = run_json("provision one_pump.csv --dry-run")["sites"]
        return sorted(sites, key=lambda site: site["id"])

    Path("one_pump.csv").write_text("id,role\n1,pump\n")
    Path("more.csv").write_text("id,role,site,pump_id\n2,pump,Sluice,\n13,controller,Ash,2\n")
    run_json("provision more.csv")
    expected = read_sites()
    run_json(f"replace {old_id} --with {new_id} --spare --yes")
    run_json("authority withdraw", old_id)
    assert read_sites() == expected


def test_return_of_a_replaced_id_is_refused(run_json):
    sign_moves(run_json, "move 10 11 --to 2")
    run_json("replace 10 --with 20 --yes")
    assert "replaced by id 20" in run_json("move 10 11 --back --yes", expected_status=2)["error"]


def test_second_withdrawal_does_not_leave_the_move_of_a_replaced_pump(run_json):
    run_json("replace 1 --with 20 --yes")
    run_json("replace 2 --with 21 --yes")
    assert run_json("authority withdraw 2 1")["assignments"] == []


@pytest.mark.parametrize("is_revoked_first", [True, False])
def test_withdrawn_replacement_keeps_a_separate_revocation(run_json, is_revoked_first):
    commands = ["replace 10 --with 20 --yes", "revoke 10 --yes"]
    for command in reversed(commands) if is_revoked_first else commands:
        run_json(command)
    assert run_json("authority withdraw 10")["revoked_ids"] == [10]
    run_json("replace 10 --with 21 --yes")
    assert run_json("authority withdraw 10")["revoked_ids"] == [10]
    assert run_json("authority withdraw 10")["revoked_ids"] == []


def test_withdrawal_restores_a_spare_that_had_replaced_another(run_json):
    for rows in ("3,pump,,\n13,controller,3,", "3,pump,,yes"):
        Path("more.csv").write_text(f"id,role,pump_id,spare\n1,pump,,\n{rows}\n")
        run_json("provision more.csv")
    run_json("replace 3 --with 4 --yes")
    expected = run_json("provision roster.csv --dry-run")["sites"]
    run_json("replace 1 --with 4 --spare --yes")
    run_json("authority withdraw 1")
    sites = run_json("provision roster.csv --dry-run")["sites"]
    assert sorted(sites, key=str) == sorted(expected, key=str)
