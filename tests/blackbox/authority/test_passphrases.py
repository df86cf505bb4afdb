"""A passphrase opens its authority from a file, from the environment and from a terminal."""

import json
import os

import pytest
from authority.test_authority import run_on_terminal
from released import released_data
from released.released_passphrases import PASSPHRASE, RAW_PASSPHRASES

SOURCES = ("file", "environment", "terminal")


@pytest.fixture
def run_with_passphrase(bin_directory, run_fieldmesh, tmp_path, monkeypatch):
    """Runs a command with the bytes `passphrase` from `source`, and returns its error output."""
    monkeypatch.chdir(tmp_path)
    for name in ("FIELDMESH_PASSPHRASE", "FIELDMESH_AUTHORITY"):
        monkeypatch.delenv(name, raising=False)

    def run_command(command, passphrase, source, expected_status=0):
        arguments, environment = command.split(), dict(os.environb)
        if source == "terminal":
            prompts = ["New passphrase:", "Repeat"] if "init" in command else ["Passphrase:"]
            dialogue = [(prompt, os.fsdecode(passphrase)) for prompt in prompts]
            status, output = run_on_terminal([bin_directory / "fieldmesh", *arguments], dialogue)
            assert status == expected_status
            return output
        if source == "file":
            (tmp_path / "secret.txt").write_bytes(passphrase + b"\r\n")
            arguments.append("--passphrase-file=secret.txt")
        else:
            environment[b"FIELDMESH_PASSPHRASE"] = passphrase
        return run_fieldmesh(*arguments, env=environment, expected_status=expected_status).stderr

    return run_command


@pytest.mark.parametrize("source", SOURCES)
def test_each_form_opens_a_new_authority(run_with_passphrase, source):
    with_no_break_spaces = PASSPHRASE.replace(" ", "\u00a0").encode()
    run_with_passphrase("authority init", RAW_PASSPHRASES["decomposed"], source)
    run_with_passphrase("rotate", PASSPHRASE.encode(), "terminal")
    run_with_passphrase("rotate", with_no_break_spaces, "file")
    run_with_passphrase("rotate", PASSPHRASE.replace("\u00f1", "n").encode(), "file", 2)
    assert "not valid UTF-8" in run_with_passphrase("rotate", RAW_PASSPHRASES["latin-1"], "file", 2)


@pytest.mark.parametrize(
    ("passphrase", "source", "cause"),
    [
        (RAW_PASSPHRASES["latin-1"], "file", "not valid UTF-8"),
        (RAW_PASSPHRASES["latin-1"], "environment", "not valid UTF-8"),
        (RAW_PASSPHRASES["latin-1"], "terminal", None),
        (RAW_PASSPHRASES["marked"], "environment", "U+FEFF"),
        ("plain passphrase".encode("utf-16-le"), "file", "U+0000"),
        (b"plain passphrase\r", "environment", "U+000D"),
        ("ma\ufffdana por la tarde".encode(), "file", "U+FFFD"),
    ],
)
def test_passphrase_that_cannot_be_typed_is_refused(
    run_with_passphrase, tmp_path, passphrase, source, cause
):
    output = run_with_passphrase("authority init", passphrase, source, expected_status=2)
    assert cause is None or cause in output
    assert not (tmp_path / "authority").exists()


@pytest.mark.parametrize("name", RAW_PASSPHRASES)
def test_released_authority_opens_with_its_bytes(run_with_passphrase, tmp_path, name):
    released_data.extract_archive("4c7dd4c_passphrases", tmp_path)
    for _ in range(2):
        run_with_passphrase(f"rotate --authority={name}", RAW_PASSPHRASES[name], "file")
    if name == "decomposed":
        run_with_passphrase(f"rotate --authority={name}", PASSPHRASE.encode(), "terminal")


def test_changed_passphrase_opens_the_same_root_key(run_with_passphrase, bin_directory, tmp_path):
    old, new, last = b"the old passphrase", b"the new passphrase", b"the last passphrase"
    run_with_passphrase("authority init", old, "file")
    run_with_passphrase("authority backup backup.json", old, "file")
    path = tmp_path / "authority/authority.json"
    original = path.read_text()
    command = "authority change-passphrase --new-passphrase-file=new.txt"
    for new_text, old_text, message in ((new, new, "passphrase"), (b"short", old, "8 characters")):
        (tmp_path / "new.txt").write_bytes(new_text)
        assert message in run_with_passphrase(command, old_text, "environment", 2)
        assert path.read_text() == original

    (tmp_path / "new.txt").write_bytes(new + b"\n")
    run_with_passphrase(command, old, "environment")
    changed = json.loads(path.read_text())
    assert {key for key, value in json.loads(original).items() if changed[key] != value} == {
        "sealed_secret", "checksum", "mac"
    }
    run_with_passphrase("rotate", old, "file", 2)
    run_with_passphrase("authority restore backup.json --authority=restored", old, "file")

    dialogue = [("Passphrase:", new.decode())]
    dialogue += [(prompt, last.decode()) for prompt in ("New passphrase:", "Repeat")]
    arguments = [bin_directory / "fieldmesh", "authority", "change-passphrase"]
    assert run_on_terminal(arguments, dialogue)[0] == 0
    run_with_passphrase("rotate", last, "file")
