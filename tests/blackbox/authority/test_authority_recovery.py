"""An authority that comes from an older backup, or from a copy of its directory."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from released import released_data
from support.local_mesh import SCENARIO, wait_until

ROSTER = """id,role,site,x_m,y_m
1,pump,Weir,0,0
2,controller,Orchard,50,30
3,controller,Long Acre,60,0
4,controller,Moor,0,60
5,pump,Sluice,200,0
"""
SITE_LIST = Path("identities/sites.json")
ARCHIVES = Path(released_data.__file__).resolve().parent / "archives"
RECOVER = "authority recover --sites farm.json --orders orders.json --yes"


@pytest.fixture(autouse=True)
def provisioned_network(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    Path("scenario.toml").write_text(SCENARIO)
    Path("roster.csv").write_text(ROSTER)
    for command in ("authority init", "provision roster.csv", "authority backup backup.json"):
        run_fieldmesh(*command.split())
    return tmp_path


@pytest.fixture
def run_json(run_fieldmesh):
    def run_command(command, *arguments, **options):
        result = run_fieldmesh(*command.split(), *arguments, "--json", input="", **options)
        return json.loads(result.stdout)

    return run_command


@pytest.fixture
def submit_order(local_mesh, run_json, run_on_node):
    """Signs an order with `command` and submits it to pump 1."""
    local_mesh.start_nodes(1, 2)

    def run_command(command, *arguments, **options):
        order = run_json(command, *arguments)["order"]
        return run_on_node(1, "submit", order, **options)

    return run_command


def restore_backup(run_json):
    """Loses the authority's computer. The farm keeps the last site list."""
    shutil.copy(SITE_LIST, "farm.json")
    for name in ("authority", "identities"):
        shutil.move(name, f"lost-{name}")
    run_json("authority restore backup.json")


def read_moves(local_mesh):
    moves = local_mesh.connect_client(1).call_method("revocations")["assignments"]
    return {move["id"]: move["pump"] for move in moves}


@pytest.mark.parametrize("is_copied_by_hand", [False, True])
def test_restored_authority_signs_only_what_needs_no_records(run_json, is_copied_by_hand):
    run_json("replace 3 --with 20 --yes")
    restore_backup(run_json)
    if is_copied_by_hand:
        shutil.copy("backup.json", "authority/authority.json")
    Path("names.txt").write_text("Moor\n")
    for command in (
        "revoke Moor --yes",
        "revoke --site Moor --yes",
        "revoke --file names.txt --yes",
        "revoke Moor --dry-run",
        "replace 2 --with 20 --yes",
        "provision roster.csv",
        "move 2 --to 5 --yes",
    ):
        assert "authority recover" in run_json(command, expected_status=2)["error"], command
    assert not SITE_LIST.exists()
    assert run_json("revoke 4 20 --allow-unknown --yes")["revoked_ids"] == [4, 20]
    assert run_json("rotate")["rotation_count"] == 1


def test_recovery_gives_back_devices_keys_pumps_and_orders(
    local_mesh, run_json, run_on_node, submit_order
):
    keys = [run_json(f"device keygen --key {name}")["public_key"] for name in "ab"]
    roster = f"{ROSTER}20,controller,Far Field,90,90\n"
    Path("roster.csv").write_text(roster)
    run_json("provision roster.csv")
    submit_order("replace 20 --with 21 --yes --public-key", keys[0])
    submit_order("replace 21 --with 22 --yes --public-key", keys[1])
    submit_order("replace 3 --with 4 --spare --yes --moved-at 2024-05-01")
    roster = roster.replace("20,c", "22,c").replace("4,controller,Moor,0,60\n", "")
    Path("roster.csv").write_text(roster.replace("3,c", "4,c") + "6,pump,Nearer,91,91\n")
    run_json("provision roster.csv")
    for command in ("move 22 --to 5 --yes", "move 1 --to 5 --yes", "move 1 --back --yes", "rotate"):
        submit_order(command)
    expected_status = run_json("authority status")
    wait_until(lambda: local_mesh.get_status(1)["reconciled"])
    Path("orders.json").write_text(run_on_node(1, "orders").stdout)

    restore_backup(run_json)
    assert run_json(RECOVER) == expected_status
    assert run_json("provision roster.csv")["updated_count"] == 0
    for path in Path("identities").iterdir():
        assert path.read_bytes() == (Path("lost-identities") / path.name).read_bytes()
    assert not Path("identities/22.identity").exists()
    assert run_json("revoke --dry-run", "Far Field")["revoked_ids"] == [22]
    for command, argument, message in (
        ("replace 2 --yes --with", 22, "already provisioned"),
        ("replace 2 --yes --with", 21, "cannot be reused"),
        ("replace 2 --with 30 --yes --public-key", keys[0], "the same key"),
    ):
        assert message in run_json(command, argument, expected_status=2)["error"]
    submit_order("replace 6 --with 9 --yes")
    assert read_moves(local_mesh) == {22: 5, 6: 9}


def test_recovery_refuses_untrustworthy_files(run_json):
    shutil.copy(SITE_LIST, "older.json")
    run_json("replace 3 --with 20 --yes")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    run_json("authority init --authority other")
    run_json("provision roster.csv --authority other --output other")
    foreign_order = run_json("rotate --authority other")["order"]
    order_list = {"format": "fieldmesh-orders", "version": 1, "orders": [foreign_order]}
    Path("orders.json").write_text(json.dumps(order_list))
    document = json.loads(SITE_LIST.read_text())
    document["sites"].append({"id": 66, "role": "pump", "site": "", "public_key": "09" * 32})
    Path("edited.json").write_text(json.dumps(document))
    del document["revision"]
    Path("unauthenticated.json").write_text(json.dumps(document))
    restore_backup(run_json)

    for options, message in (
        ("--sites farm.json", "both --sites and --orders"),
        ("--sites farm.json --orders orders.json", "signature"),
        ("--assume-current --sites older.json", "use the newest copy"),
        ("--assume-current --sites edited.json", "edited"),
        ("--assume-current --sites unauthenticated.json", "use the newest copy"),
        ("--assume-current --sites other/sites.json", "another network"),
    ):
        assert message in run_json(f"authority recover -y {options}", expected_status=2)["error"]
    run_json("provision roster.csv", expected_status=2)
    run_json("authority recover --assume-current --sites farm.json")
    assert run_json("revoke --dry-run", "Long Acre")["revoked_ids"] == [20]


def test_moves_of_a_copied_authority_are_never_reported_as_applied(local_mesh, submit_order):
    for name in ("first", "second"):
        shutil.copytree("authority", name)
    submit_order("move 3 --to 5 --yes")
    result = submit_order("move 4 --to 5 --yes --authority first", expected_status=2)
    assert "which the order would end" in result.stderr
    assert read_moves(local_mesh) == {3: 5}

    submit_order("move 4 --to 5 --yes")
    for _ in range(2):
        result = submit_order("replace 5 --with 9 --yes --authority second", expected_status=1)
        assert "overridden" in result.stderr
    assert local_mesh.get_status(1)["revoked_count"] == 1


@pytest.mark.parametrize("table_count", [2, 17, 25])
def test_copied_authority_ends_no_move_that_it_does_not_know(
    local_mesh, run_json, run_on_node, submit_order, table_count
):
    shutil.copytree("authority", "copy")
    submit_order("move 3 --to 5 --yes")
    for index in range(table_count - 1):
        run_json("move 2 --yes --authority copy --to", 1 if index % 2 else 5)
    result = submit_order("move 2 --back --yes --authority copy", expected_status=2)
    assert "which the order would end" in result.stderr
    assert read_moves(local_mesh) == {3: 5}

    wait_until(lambda: local_mesh.get_status(1)["reconciled"])
    Path("orders.json").write_text(run_on_node(1, "orders").stdout)
    shutil.copy(SITE_LIST, "farm.json")
    run_json(f"{RECOVER} --authority copy")
    submit_order("move 4 --to 5 --yes --authority copy")
    assert read_moves(local_mesh) == {3: 5, 4: 5}


@pytest.mark.parametrize("has_revocation", [False, True])
def test_order_beyond_its_ancestry_names_the_moves_that_it_ends(
    local_mesh, run_json, submit_order, has_revocation
):
    submit_order("move 4 --to 5 --yes")
    shutil.copytree("authority", "copy")
    submit_order("move 3 --to 5 --yes")
    for index in range(17):
        run_json("move 2 --yes --authority copy --to", 1 if index % 2 else 5)
    command = "replace 2 --with 9" if has_revocation else "move 2 --back"
    result = submit_order(
        f"{command} --yes --authority copy", expected_status=1 if has_revocation else 2
    )
    assert "the moves of these ids: 3. " in result.stderr
    assert "cannot tell whether its signer knew them" in result.stderr
    assert local_mesh.get_status(1)["revoked_count"] == has_revocation
    assert (3 in read_moves(local_mesh)) != has_revocation


def test_copied_authority_ends_no_repeated_move(local_mesh, run_json, submit_order):
    submit_order("move 3 --to 5 --yes")
    submit_order("move 3 --back --yes")
    shutil.copytree("authority", "copy")
    submit_order("move 3 --to 5 --yes")
    run_json("move 2 --to 5 --yes --authority copy")
    submit_order("move 4 --to 5 --yes --authority copy", expected_status=2)
    assert read_moves(local_mesh) == {3: 5}


def test_last_of_several_unsubmitted_tables_is_accepted(local_mesh, run_json, submit_order):
    submit_order("move 3 --to 5 --yes")
    for command in ("move 4 --to 5 --yes", "replace 5 --with 9 --yes", "authority withdraw 5"):
        run_json(command)
    submit_order("move 3 --back --yes")
    assert read_moves(local_mesh) == {4: 5}


def test_recovery_keeps_a_revocation_that_only_the_site_list_shows(run_json, run_fieldmesh):
    run_json("revoke 3 --yes")
    run_json("provision roster.csv")
    order_list = {"format": "fieldmesh-orders", "version": 1, "orders": []}
    Path("orders.json").write_text(json.dumps(order_list))
    restore_backup(run_json)
    document = json.loads(Path("farm.json").read_text())
    Path("edited.json").write_text(json.dumps(document | {"revoked_ids": [2]}))
    error = run_json(RECOVER.replace("farm.json", "edited.json"), expected_status=2)["error"]
    assert "edited" in error
    assert "fieldmesh revoke 3" in run_fieldmesh(*RECOVER.split()).stderr
    assert run_json("provision roster.csv")["skipped_ids"] == [3]


def test_recovery_repeats_the_withdrawal_of_a_spare_whose_successor_was_installed(run_json):
    Path("roster.csv").write_text(ROSTER.replace("y_m", "y_m,spare") + "20,controller,,,,yes\n")
    run_json("provision roster.csv")
    run_json("replace 20 --with 21 --yes")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    run_json("authority withdraw 20")
    run_json("replace 3 --with 21 --spare --yes")
    restore_backup(run_json)
    status = run_json("authority recover --assume-current --sites farm.json --yes")
    assert status["revoked_ids"] == [3]


@pytest.mark.parametrize("is_list_rewritten", [False, True])
def test_recovery_does_not_revive_a_revocation_that_the_backup_has_withdrawn(
    run_json, is_list_rewritten
):
    run_json("revoke 3 --yes")
    run_json("provision roster.csv")
    shutil.copy(SITE_LIST, "older.json")
    run_json("authority withdraw 3")
    if is_list_rewritten:
        run_json("provision roster.csv")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    restore_backup(run_json)
    command = "authority recover --assume-current --yes --sites"
    if is_list_rewritten:
        assert "newest copy" in run_json(command, "older.json", expected_status=2)["error"]
    assert run_json(command, "farm.json")["revoked_ids"] == []


def test_recovery_repeats_the_withdrawals_of_two_pumps(run_json):
    run_json("replace 1 --with 8 --yes")
    run_json("replace 5 --with 9 --yes")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    expected_status = run_json("authority withdraw 5 1")
    assert expected_status["assignments"] == []
    run_json("provision roster.csv")
    restore_backup(run_json)
    assert run_json("authority recover --assume-current --sites farm.json --yes") == expected_status


def test_withdrawal_names_the_controllers_that_know_only_the_withdrawn_pump(
    run_json, run_fieldmesh
):
    run_json("replace 1 --with 9 --yes")
    run_json("replace 3 --with 50 --yes")
    assert "`provision`: 50\n" in run_fieldmesh("authority", "withdraw", 1).stdout
    Path("roster.csv").write_text(ROSTER.replace("3,c", "50,c"))
    assert run_json("provision roster.csv")["reassigned_ids"] == [50]


def test_withdrawal_after_a_recovery_names_the_controllers_of_the_withdrawn_pump(
    run_json, run_fieldmesh
):
    run_json("replace 1 --with 9 --yes")
    run_json("replace 3 --with 50 --yes")
    restore_backup(run_json)
    run_json("authority recover --sites farm.json --assume-current --yes")
    assert "`provision`: 50\n" in run_fieldmesh("authority", "withdraw", 1).stdout


def test_withdrawal_names_a_spare_that_was_installed_for_the_withdrawn_pump(
    run_json, run_fieldmesh
):
    Path("roster.csv").write_text(ROSTER + "40,controller,,10,0\n")
    run_json("provision roster.csv")
    run_json("replace 1 --with 9 --yes")
    run_json("replace 3 --with 40 --spare --yes")
    assert "`provision`: 40\n" in run_fieldmesh("authority", "withdraw", 1).stdout


def test_recovery_refuses_a_site_list_without_the_ids_of_the_moves(run_json, run_fieldmesh):
    shutil.copy(SITE_LIST, "earlier.json")
    order = run_json("replace 1 --with 9 --yes")["order"]
    order_list = {"format": "fieldmesh-orders", "version": 1, "orders": [order]}
    Path("orders.json").write_text(json.dumps(order_list))
    restore_backup(run_json)
    shutil.copy("earlier.json", "farm.json")
    assert "ids 9, of which" in run_fieldmesh(*RECOVER.split(), expected_status=2).stderr
    run_json("revoke 9 --allow-unknown --yes")
    run_json(RECOVER)


def test_empty_output_directory_is_refused(run_fieldmesh):
    run_fieldmesh("provision", "roster.csv", "--output", "", expected_status=2)
    assert not list(Path().glob("*.identity"))


@pytest.mark.parametrize(
    "mistake, withdrawn_id, expected_count",
    [("revoke 4", 4, 1), ("replace 6 --with 9", 6, 1), ("revoke 4", 3, 0)],
)
def test_withdrawal_lowers_only_the_counts_that_include_its_id(
    run_json, mistake, withdrawn_id, expected_count
):
    run_json("revoke 3 --yes")
    Path("roster.csv").write_text(ROSTER + "6,pump,Ford,300,0\n")
    run_json("provision roster.csv")
    run_json(mistake, "--yes")
    run_json("authority withdraw", withdrawn_id)
    run_json("provision roster.csv")
    sites = {site["id"]: site for site in json.loads(SITE_LIST.read_text())["sites"]}
    assert sites[6].get("revoked_count", 0) == expected_count


def test_row_of_an_installed_spare_does_not_overwrite_its_site(run_json):
    roster = ROSTER.replace("y_m", "y_m,spare") + "20,controller,Store,,,yes\n"
    Path("roster.csv").write_text(roster)
    run_json("provision roster.csv")
    run_json("replace 3 --with 20 --spare --yes")
    Path("roster.csv").write_text(roster.replace("3,controller,Long Acre,60,0\n", ""))
    assert "marked as a spare" in run_json("provision roster.csv", expected_status=2)["error"]


def test_orders_with_moves_may_be_submitted_in_reverse(run_json, run_on_node, submit_order):
    earlier_order = run_json("move 3 --to 5 --yes")["order"]
    submit_order("move 4 --to 5 --yes")
    assert "changed nothing" in run_on_node(1, "submit", earlier_order).stdout


def test_recovery_repeats_the_withdrawal_of_a_replacement(run_json):
    run_json("replace 5 --with 9 --yes")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    run_json("authority withdraw 5")
    run_json("provision roster.csv")
    restore_backup(run_json)
    status = run_json("authority recover --assume-current --sites farm.json --yes")
    assert (status["revoked_ids"], status["assignments"]) == ([], [])


def test_recovery_refuses_a_site_list_that_lacks_a_running_device(request, run_json):
    Path("roster.csv").write_text(ROSTER.replace("3,c", "20,c"))  # The medium reads it.
    local_mesh, run_on_node = map(request.getfixturevalue, ("local_mesh", "run_on_node"))
    shutil.copy(SITE_LIST, "stale.json")
    order = run_json("replace 3 --with 20 --yes")["order"]
    local_mesh.start_nodes(1, 2, 20)
    run_on_node(1, "submit", order)
    run_on_node(20, "send", "--wait", "reading")
    wait_until(lambda: local_mesh.get_status(1)["reconciled"])
    Path("orders.json").write_text(run_on_node(1, "orders").stdout)
    restore_backup(run_json)
    error = run_json(RECOVER.replace("farm.json", "stale.json"), expected_status=2)["error"]
    assert "heard ids 20" in error
    run_json(RECOVER)
    assert run_json("revoke --dry-run", "Long Acre")["revoked_ids"] == [20]


def test_recovery_refuses_a_released_site_list_of_unknown_age(run_json, monkeypatch):
    with tarfile.open(released_data.ARCHIVE_DIRECTORY / "released_2455fc9.tar.xz") as archive:
        archive.extractall("released")
    monkeypatch.chdir("released")
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", released_data.PASSPHRASE)
    run_json("authority restore authority/authority.json --authority new")
    document = json.loads(SITE_LIST.read_text())
    document["sites"][1]["site"] = "Earlier Name"
    Path("older.json").write_text(json.dumps(document))
    command = "authority recover --authority new --assume-current --yes --sites"
    assert "which is newer" in run_json(command, "older.json", expected_status=2)["error"]
    run_json(command, SITE_LIST)


@pytest.mark.parametrize(
    "command", ["revoke Moor", "move 2 --to 5", "replace 2 --with 20 --output ../identities"]
)
def test_copied_authority_notices_a_newer_site_list(run_json, monkeypatch, command):
    directory = Path("elsewhere/copy" if "--output" in command else "copy")
    shutil.copytree("authority", directory)
    run_json("replace 4 --with 20 --yes")
    site_list = SITE_LIST.resolve()
    monkeypatch.chdir(directory.parent)
    monkeypatch.setenv("FIELDMESH_AUTHORITY", "copy")
    assert "authority recover" in run_json(f"{command} --yes", expected_status=2)["error"]
    run_json("authority recover --assume-current --yes --sites", site_list)
    assert run_json("revoke Moor --yes")["revoked_ids"] == [20]


def test_first_move_after_a_recovery_closes_no_other_valve(
    local_mesh, run_json, run_on_node, submit_order
):
    run_on_node(1, "valve", "open", 2, "--duration", "1h", "--wait", "--sites", SITE_LIST)
    Path("orders.json").write_text(run_on_node(1, "orders").stdout)
    restore_backup(run_json)
    run_json(RECOVER)
    submit_order("move 3 --to 5 --yes")
    run_on_node(2, "send", "--wait", "after the move")
    assert local_mesh.connect_client(2).call_method("valve_state")["open"]


def test_recovery_names_the_command_of_an_unsubmitted_replacement(run_json, run_fieldmesh):
    run_json("replace 5 --with 9 --yes")
    order_list = {"format": "fieldmesh-orders", "version": 1, "orders": []}
    Path("orders.json").write_text(json.dumps(order_list))
    restore_backup(run_json)
    assert "fieldmesh replace 5 --with 9" in run_fieldmesh(*RECOVER.split()).stderr
    run_json("replace 5 --with 9 --yes")
    assert run_json("authority status")["assignments"] == [{"id": 5, "pump": 9}]


def test_ignored_return_is_not_reported_as_applied(local_mesh, submit_order):
    submit_order("move 3 --to 5 --yes")
    shutil.copytree("authority", "copy")
    submit_order("move 4 --to 5 --yes")
    submit_order("move 4 --back --yes")
    result = submit_order("move 3 --back --yes --authority copy", expected_status=1)
    assert "overridden" in result.stderr
    assert read_moves(local_mesh) == {3: 5}


@pytest.mark.parametrize("is_heard", [True, False])
def test_recovery_never_takes_a_site_name_for_a_device_that_a_spare_replaced(
    request, run_json, is_heard
):
    Path("spares.csv").write_text(ROSTER.replace("y_m", "y_m,spare") + "20,controller,,,,yes\n")
    run_json("provision spares.csv")
    Path("roster.csv").write_text(ROSTER.replace("3,c", "20,c"))  # The medium reads it.
    local_mesh, run_on_node = map(request.getfixturevalue, ("local_mesh", "run_on_node"))
    shutil.copy(SITE_LIST, "stale.json")
    order = run_json("replace 3 --with 20 --spare --yes")["order"]
    local_mesh.start_nodes(1, 2)
    run_on_node(1, "submit", order)
    if is_heard:
        local_mesh.start_nodes(20)
    run_on_node(20 if is_heard else 2, "send", "--wait", "reading")
    wait_until(lambda: local_mesh.get_status(1)["reconciled"])
    Path("orders.json").write_text(run_on_node(1, "orders").stdout)
    restore_backup(run_json)
    recover = RECOVER.replace("farm.json", "stale.json")
    if is_heard:
        assert "heard the spare 20" in run_json(recover, expected_status=2)["error"]
    else:
        run_json(recover)
        for command in ("revoke --yes", "replace --with 21 --yes"):
            assert "with --id" in run_json(command, "Long Acre", expected_status=2)["error"]
    run_json(RECOVER)
    assert run_json("revoke --dry-run", "Long Acre")["revoked_ids"] == [20]


@pytest.mark.parametrize(
    "commands",
    [["revoke 1"], ["replace 1 --with 9"], ["move 3 --to 6"], ["move 1 --to 5", "move 3 --to 6"]],
)
def test_return_reaches_the_roster_pump_with_either_identity(run_json, commands):
    Path("roster.csv").write_text(ROSTER.replace("y_m", "y_m,pump_id").replace("60,0", "60,0,5"))
    assert run_json("provision roster.csv")["reassigned_ids"] == [3]
    Path("roster.csv").write_text(ROSTER + "6,pump,Ford,300,0\n")
    run_json("provision roster.csv")
    run_json("move 3 --to 5 --yes")
    for command in commands:
        run_json(command, "--yes")
    for _ in range(2):
        run_json("move 3 --back --yes")
        assert {"id": 3, "pump": 5} in run_json("authority status")["assignments"]


def test_withdrawal_keeps_a_revocation_that_another_order_repeats(run_json):
    run_json("replace 3 --with 300 --yes")
    assert run_json("rotate --cumulative --yes")["listed_ids"] == [3]
    assert run_json("authority withdraw 3")["revoked_ids"] == [3]


def test_provision_says_that_a_move_overrides_the_new_identity(run_json, run_fieldmesh):
    run_json("move 3 --to 1 --yes")
    Path("roster.csv").write_text(ROSTER.replace("y_m", "y_m,pump_id").replace("60,0", "60,0,5"))
    output = run_fieldmesh("provision", "roster.csv").stdout
    assert "a move overrides the identity" in output
    assert "install the new identity" not in output


def test_recovery_withdraws_a_chain_of_replacements_newest_first(run_json):
    run_json("move 3 --to 5 --yes")
    for old_id, new_id in ((3, 40), (40, 41), (5, 9)):
        run_json("replace", old_id, "--with", new_id, "--yes")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    expected = run_json("authority withdraw 5 40 3")["assignments"]
    assert expected == [{"id": 3, "pump": 5}]
    run_json("provision roster.csv")
    restore_backup(run_json)
    status = run_json("authority recover --assume-current --sites farm.json --yes")
    assert status["assignments"] == expected


def test_withdrawal_of_a_second_successor_names_no_controller(run_json, run_fieldmesh):
    for old_id, new_id in ((1, 9), (3, 50), (9, 10)):
        run_json("replace", old_id, "--with", new_id, "--yes")
    assert "`provision`: 50\n" not in run_fieldmesh("authority", "withdraw", 9).stdout
    assert "`provision`: 50\n" in run_fieldmesh("authority", "withdraw", 1).stdout


def test_overridden_standbys_are_never_reported_as_applied(run_json, run_on_node, submit_order):
    shutil.copytree("authority", "copy")
    move = run_json("move 3 --to 5 --yes")["order"]
    overridden = run_json("standby --none --yes")["order"]
    submit_order("standby 1 --to 5 --yes")

    run_on_node(1, "submit", move)
    assert "its standbys" in run_on_node(1, "submit", overridden, expected_status=1).stderr
    result = submit_order("standby --none --yes --authority copy", expected_status=1)
    assert "overridden" in result.stderr


def test_restored_authority_activates_no_block(run_json):
    Path("roster.csv").write_text("id,role,block\n1,pump,\n2,controller,North\n")
    run_json("provision roster.csv")
    Path("backup.json").unlink()
    run_json("authority backup backup.json")
    Path("image.bin").write_bytes(bytes(100))
    run_json("firmware sign image.bin --board fieldmeshd --version 9 --output image.update")
    restore_backup(run_json)

    command = "firmware activate image.update --block North --output block.update"
    assert "restored" in run_json(command, expected_status=2)["error"]
    run_json("authority recover --sites farm.json --assume-current --yes")
    run_json(command)


def test_authority_of_0_4_0_passes_the_standbys_of_a_replaced_pump_on(run_json):
    """It has signed `standby 1 --none` and `replace 1 --with 9`."""
    shutil.copy(ARCHIVES / "authority_ff148ba6_standbys.json", "authority/authority.json")
    assert {"pump": 9, "standbys": [5]} in run_json("standby")["standbys"]

    order = run_json("inspect", run_json("rotate")["order"])

    assert order["assignments"] == [{"id": 1, "pump": 9}]
    assert order["standbys"] == [{"pump": 5, "standbys": [9]}, {"pump": 9, "standbys": []}]
    assert {"pump": 9, "standbys": []} in run_json("standby")["standbys"]


def test_authority_of_0_4_0_repeats_a_withdrawn_table_once(run_json):
    """It has withdrawn `replace 1 --with 9`, so no node has its table version."""
    shutil.copy(ARCHIVES / "authority_ff148ba6_withdrawal.json", "authority/authority.json")

    commands = (["rotate"], ["rotate"], ["revoke", "--allow-unknown", "500", "--yes"], ["rotate"])
    orders = [run_json("inspect", run_json(*command)["order"]) for command in commands]

    # The second command may be the repetition of the first, whose output was lost.
    assert [order.get("assignment_version") for order in orders] == [1, 1, None, None]
