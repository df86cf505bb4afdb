"""The offline commands: authority, provision, revoke, rotate, replace, device and inspect."""

import base64
import fcntl
import hashlib
import json
import os
import pty
import select
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import RunFieldmesh

PASSPHRASE = "test passphrase"
ROSTER = (
    "\ufeffDevice list;;;;;\r\n"
    "ID;Role;Site name;Latitude;Longitude;Pump\r\n"
    "1;Pump;Mill Weir;52,630;-2,180;\r\n"
    '2;Controller;"Orchard; north";52,631;-2,181;Mill Weir\r\n'
    "3;Controller;Bühl;52,632;-2,182;1\r\n"
    "4;Controller;Long Acre;52,633;-2,183;\r\n"
)
STATE_FILE = Path("authority/authority.json")

RunJson = Callable[..., Any]


@pytest.fixture(scope="module")
def template_directory(
    run_fieldmesh: RunFieldmesh, tmp_path_factory: pytest.TempPathFactory
) -> Path:
    directory = tmp_path_factory.mktemp("provisioned")
    (directory / "roster.csv").write_bytes(ROSTER.encode())
    environment = {"FIELDMESH_PASSPHRASE": PASSPHRASE}
    run_fieldmesh("authority", "init", cwd=directory, env=environment)
    run_fieldmesh("provision", "roster.csv", cwd=directory, env=environment)
    return directory


@pytest.fixture(autouse=True)
def enter_provisioned_directory(
    template_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shutil.copytree(template_directory, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", PASSPHRASE)
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)


@pytest.fixture
def run_json(run_fieldmesh: RunFieldmesh) -> RunJson:
    def run_command(*arguments: object, **options: Any) -> Any:
        options.setdefault("input", "")
        return json.loads(run_fieldmesh(*arguments, "--json", **options).stdout)

    return run_command


def read_all_files() -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}


def run_on_terminal(command: list[Any], dialogue: list[tuple[str, str]]) -> tuple[int, str]:
    """Answers each prompt of `dialogue`; returns the exit status and the output up to the last."""
    master, slave = pty.openpty()
    transcript = b""
    with subprocess.Popen(command, stdin=slave, stdout=slave, stderr=slave) as process:
        try:
            for prompt, answer in dialogue:
                while prompt.encode() not in transcript:
                    assert select.select([master], [], [], 60)[0], transcript
                    transcript += os.read(master, 4096)
                os.write(master, os.fsencode(f"{answer}\n"))
            return process.wait(timeout=60), transcript.decode()
        finally:
            process.kill()
            os.close(master)
            os.close(slave)


def test_provision_writes_secret_identities_and_a_public_site_list(run_json: RunJson) -> None:
    for path in (STATE_FILE, Path("identities/2.identity")):
        assert path.stat().st_mode & 0o777 == 0o600
    identity = run_json("inspect", "identities/2.identity")
    assert (identity["site"], identity["pump_id"]) == ("Orchard; north", 1)
    assert run_json("inspect", identity["certificate"])["signature"] == "valid"
    assert json.loads(Path("identities/sites.json").read_bytes())["sites"][2] == {
        "id": 3,
        "role": "controller",
        "site": "Bühl",
        "x_m": pytest.approx(67.5, abs=0.1),
        "y_m": pytest.approx(222.4, abs=0.1),
        "latitude": 52.632,
        "longitude": -2.182,
        "pump_id": 1,
    }


def test_rerun_restores_missing_and_empty_files_identically(run_json: RunJson) -> None:
    expected = read_all_files()
    Path("identities/2.identity").unlink()
    Path("identities/3.identity").write_bytes(b"")
    result = run_json("provision", "roster.csv")
    assert (result["added_count"], result["updated_count"], result["written_count"]) == (0, 0, 2)
    assert read_all_files() == expected


@pytest.mark.parametrize("command", ["provision roster.csv", "revoke 2", "replace 2 --with 9"])
def test_dry_run_needs_no_passphrase_and_changes_nothing(run_json: RunJson, command: str) -> None:
    Path("roster.csv").write_bytes(f"{ROSTER}5;controller;New;52,6;-2,1;\r\n".encode())
    expected = read_all_files()
    assert run_json(*command.split(), "--dry-run", env={})["dry_run"]
    assert read_all_files() == expected


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("authority init", "already holds an authority"),
        ("authority backup roster.csv", "already exists"),
        (f"authority restore {STATE_FILE}", "already holds an authority"),
        ("authority restore identities/sites.json --authority new", "not a fieldmesh-authority"),
        ("provision missing.csv", "cannot read missing.csv"),
        ("provision identities/1.identity", "no header row"),
        ("revoke 2", "pass --yes"),
        ("revoke --yes", "no device is selected"),
        ("revoke 2 99 --yes", "id 99 is not provisioned"),
        (f"revoke 2 --yes --output {STATE_FILE}", "already exists"),
        ("revoke 2 --yes --output missing/order", "not a directory"),
        ("revoke 2 --yes --passphrase-file roster.csv", "incorrect passphrase"),
        ("rotate --authority missing", "holds no authority"),
        ("rotate --count 0", "must be above"),
        ("rotate --count 16000000", "at most 10000"),
        ("replace 2 --with 3 --yes", "already provisioned"),
        ("move 2 --yes", "pass --to PUMP or --back"),
        ("move 2 --to 3 --yes", "id 3 is not a pump"),
        ("move 1 --to 1 --yes", "cannot be moved to itself"),
        ("move 2 --back --yes", "no move names id 2"),
        ("authority withdraw 2", "id 2 is not revoked"),
        ("device keygen --key roster.csv", "already exists"),
        ("inspect roster.csv", "expected text that starts with"),
    ],
)
def test_bad_input_exits_2_and_changes_nothing(
    run_json: RunJson, command: str, message: str
) -> None:
    expected = read_all_files()
    assert message in run_json(*command.split(), expected_status=2)["error"]
    assert read_all_files() == expected


def test_revoke_previews_and_prints_one_line(
    run_fieldmesh: RunFieldmesh, run_json: RunJson
) -> None:
    result = run_fieldmesh("revoke", 2, "long acre", "--yes", "--output", "stolen.order")
    assert 'controller 4 at site "Long Acre"' in result.stderr
    assert result.stdout.count("\n") == 1
    assert Path("stolen.order").read_text() == result.stdout
    order = run_json("inspect", "-", input=f"{result.stdout[:60]}\r\n{result.stdout[60:]}")
    assert (order["signature"], order["revoked_ids"]) == ("valid", [2, 4])
    assert run_json("authority", "rotate")["epoch"] == 3
    assert run_json("provision", "roster.csv")["skipped_ids"] == [2, 4]


@pytest.mark.parametrize(
    "contents",
    [
        "\ufeff3\r\n\r\nLong Acre\r\n",
        "Note,ID\nstolen,3\n,4",
        "Site\nBühl\nLong Acre",
        "3\r4\r",
        '"3"\n""\n"Long Acre"\n',
        "id\n3.0\n4.00\n",
    ],
)
def test_revoke_reads_a_file(run_json: RunJson, contents: str) -> None:
    Path("stolen.csv").write_bytes(contents.encode())
    assert run_json("revoke", "--file", "stolen.csv", "--dry-run")["revoked_ids"] == [3, 4]


def test_decimal_number_outside_a_column_of_ids_is_a_site_name(run_json: RunJson) -> None:
    assert "site name" in run_json("revoke", "3.0", "--dry-run", expected_status=2)["error"]


def test_status_shows_the_room_left_and_revoke_stops_at_65536_ids(
    run_json: RunJson, run_fieldmesh: RunFieldmesh
) -> None:
    revoke = ("revoke", "--file", "ids.txt", "--allow-unknown", "--yes")
    Path("ids.txt").write_text("\n".join(map(str, range(100, 100 + 8193))))
    assert "limit is 8192" in run_json(*revoke, expected_status=2)["error"]
    for order_count in range(1, 9):
        ids = list(range(100 + order_count, 100 + 32 * 8192, 32))
        Path("ids.txt").write_text("\n".join(map(str, ids)))
        assert run_json("inspect", run_json(*revoke)["order"])["revoked_ids"] == ids
        assert run_json("authority", "status")["remaining_id_count"] == 8192 * (8 - order_count)
        assert ("80%" in run_fieldmesh("authority", "status").stderr) == (order_count >= 7)
    assert "limit is 65536" in run_json("revoke", 2, "--yes", expected_status=2)["error"]


def test_replace_keeps_the_site_and_is_idempotent(run_json: RunJson) -> None:
    result = run_json("replace", "Bühl", "--with", 30, "--yes")
    assert run_json("replace", "Bühl", "--with", 30, "--yes") == result
    assert run_json("inspect", result["order"])["revoked_ids"] == [3]
    assert run_json("inspect", "identities/3.identity")["revoked"]
    assert run_json("inspect", "identities/30.identity")["site"] == "Bühl"
    site = json.loads(Path("identities/sites.json").read_bytes())["sites"][2]
    assert (site["id"], site["replaced_ids"]) == (30, [3])


def test_key_generated_on_the_device_is_certified(run_json: RunJson) -> None:
    public_key = run_json("device", "keygen")["public_key"]
    other_key = run_json("device", "keygen", "--key", "other.key")["public_key"]
    Path("new.csv").write_text(f"id,role,public_key\n1,pump\n5,controller,{public_key}\n")
    run_json("provision", "new.csv")
    enroll = ["device", "enroll", "identities/5.enrollment", "--output", "5.identity"]
    run_json(*enroll, "--key", "other.key", expected_status=2)
    run_json(*enroll)
    assert run_json("inspect", "5.identity")["public_key"] == public_key

    Path("new.csv").write_text(f"id,role,public_key\n1,pump\n5,controller,{other_key}\n")
    assert "row 3: id 5" in run_json("provision", "new.csv", expected_status=2)["error"]
    run_json("replace", 5, "--with", 6, "--public-key", other_key, "--yes")
    assert run_json("inspect", "identities/6.enrollment")["public_key"] == other_key


def compute_hash(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=32).digest()


def set_ignored_bit(public_key: str) -> str:
    """Returns another encoding of the same X25519 key."""
    prefix, text = public_key.split(":")
    key = bytearray(base64.b64decode(text)[1:33])
    key[31] |= 0x80
    checksum = compute_hash(b"fieldmesh credential checksum:" + key)[:4]
    return f"{prefix}:{base64.b64encode(bytes([1]) + key + checksum).decode()}"


@pytest.mark.parametrize("is_derived", [True, False])
@pytest.mark.parametrize("command", ["revoke 5 --yes", "replace 5 --with 6 --yes", "rotate"])
def test_key_of_another_id_is_never_certified(
    run_json: RunJson, is_derived: bool, command: str
) -> None:
    key = "" if is_derived else run_json("device", "keygen")["public_key"]
    Path("new.csv").write_text(f"id,role,public_key\n1,pump\n5,controller,{key}\n")
    run_json("provision", "new.csv")
    key = key or run_json("inspect", "identities/5.identity")["public_key"]
    run_json(*command.split())

    Path("new.csv").write_text(f"id,role,public_key\n1,pump\n7,controller,{key}\n")
    expected = read_all_files()
    replace = f"replace 2 --with 7 --yes --public-key {set_ignored_bit(key)}"
    for attempt in ("provision new.csv", replace):
        error = run_json(*attempt.split(), expected_status=2)["error"]
        assert "ids 5 and 7 have the same key" in error
    assert read_all_files() == expected


@pytest.mark.parametrize(("version", "message"), [(2, "was modified"), (1, "passphrase")])
def test_edited_authority_file_is_refused(run_json: RunJson, version: int, message: str) -> None:
    document = json.loads(STATE_FILE.read_bytes()) | {"live_orders": [[1, 2]], "version": version}
    trailer = {"checksum": document.pop("checksum"), "mac": document.pop("mac", None)}
    text = json.dumps(document, separators=(",", ":"), ensure_ascii=False)
    trailer["checksum"] = compute_hash(f"fieldmesh authority checksum:{text}".encode()).hex()
    if version == 1:
        del trailer["mac"]
    STATE_FILE.write_text(json.dumps(document | trailer))
    for command in (f"authority restore {STATE_FILE} --authority new", "revoke 2 --yes"):
        assert message in run_json(*command.split(), expected_status=2)["error"]


@pytest.mark.parametrize(
    "command", ["revoke 2", "replace 2 --with 9", "rotate --cumulative", "replace 1 --with 9"]
)
def test_confirmation_names_every_id_of_the_order(
    run_fieldmesh: RunFieldmesh, run_json: RunJson, command: str
) -> None:
    run_json("revoke", 1, 2, 3, "--yes")
    prompt = run_fieldmesh(*command.split(), input="", expected_status=2).stderr
    assert "revokes 3 device(s)" in prompt
    assert 'controller 3 at site "Bühl"' in prompt
    assert run_json(*command.split(), "--yes")["listed_ids"] == [1, 2, 3]


def test_withdrawn_revocation_does_not_return_in_a_compacting_order(run_json: RunJson) -> None:
    run_json("revoke", 1, "--yes")
    compacting = ["revoke", *range(100, 120), "--allow-unknown"]
    assert 1 in run_json(*compacting, "--dry-run")["listed_ids"]
    assert run_json("authority", "withdraw", 1)["epoch"] == 0
    assert run_json(*compacting, "--yes")["listed_ids"] == list(range(100, 120))


def test_moves_follow_replacements(run_json: RunJson) -> None:
    def sign_table(command: str) -> dict[int, int]:
        order = run_json("inspect", run_json(*command.split(), "--yes")["order"])
        return {entry["id"]: entry["pump"] for entry in order["assignments"]}

    Path("new.csv").write_text("id,role\n8,pump\n")
    run_json("provision", "new.csv")
    assert sign_table("move Bühl --to 8") == {3: 8}
    assert sign_table("replace 3 --with 30") == {30: 8}
    assert sign_table("move 8 --to 1") == {30: 8, 8: 1}
    assert "--back" in run_json("move", 1, "--to", 8, "--yes", expected_status=2)["error"]
    assert sign_table("replace 8 --with 9") == {30: 9, 8: 9}
    assert sign_table("move 30 --back") == {8: 9}
    assert sign_table("rotate --cumulative") == {8: 9}


def test_backup_recovers_a_corrupted_authority(run_json: RunJson) -> None:
    run_json("revoke", 2, "--yes")
    expected = run_json("authority", "backup", "backup.json")
    STATE_FILE.write_bytes(STATE_FILE.read_bytes().replace(b"[[2]]", b"[[3]]"))
    assert "checksum mismatch" in run_json("rotate", expected_status=2)["error"]

    assert run_json("authority", "restore", "backup.json", "--authority", "restored") == expected
    line = run_json(*"rotate --count 7 --cumulative --yes --authority restored".split())["order"]
    order = run_json("inspect", line, "--identity", "identities/1.identity")
    assert (order["signature"], order["rotation_count"], order["revoked_ids"]) == ("valid", 7, [2])


def test_credentials_of_another_network_are_detected(run_json: RunJson) -> None:
    run_json("authority", "init", "--authority", "other")
    order = run_json("rotate", "--authority", "other")["order"]
    assert run_json("inspect", order, expected_status=2)["signature"] == "invalid"
    assert run_json("inspect", order, cwd="identities")["signature"] == "unchecked"
    assert "truncated" in run_json("inspect", order[:-8], expected_status=2)["error"]
    expected = read_all_files()
    run_json("provision", "roster.csv", "--authority", "other", expected_status=2)
    assert read_all_files() == expected


def test_concurrent_use_is_refused(run_json: RunJson) -> None:
    descriptor = os.open("authority", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "in use" in run_json("rotate", expected_status=1)["error"]
    os.close(descriptor)
    assert run_json("rotate")["rotation_count"] == 1


def test_terminal_confirms_and_hides_the_passphrase(
    bin_directory: Path, run_json: RunJson, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("FIELDMESH_PASSPHRASE")
    command = [bin_directory / "fieldmesh", "revoke", "2"]
    assert run_on_terminal(command, [("to continue", "no")])[0] == 1
    assert run_json("authority", "status")["revoked_ids"] == []

    dialogue = [("to continue", "yes"), ("Passphrase:", PASSPHRASE), ("fieldmesh-order:", "")]
    status, transcript = run_on_terminal(command, dialogue)
    assert status == 0
    assert PASSPHRASE not in transcript


def test_provision_shows_progress_on_a_terminal(bin_directory: Path) -> None:
    command = [bin_directory / "fieldmesh", "provision", "roster.csv"]
    assert "#] 4/4" in run_on_terminal(command, [("Wrote", "")])[1]
