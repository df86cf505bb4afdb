"""Paths and passphrase files as scripts and editors really produce them."""

import pytest

PASSPHRASE = "passphrase of the test network"


@pytest.fixture(autouse=True)
def authority(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", PASSPHRASE)
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    (tmp_path / "roster.csv").write_text("id,role,x_m,y_m\n1,pump,0,0\n2,controller,50,0\n")
    run_fieldmesh("authority", "init")


@pytest.mark.parametrize("arguments", [
    ("provision", "roster.csv", "--output"),
    ("rotate", "--output"),
    ("authority", "init", "--authority"),
])
def test_empty_path_is_refused_before_any_write(run_fieldmesh, tmp_path, arguments):
    paths = set(tmp_path.rglob("*"))
    assert "the path is empty" in run_fieldmesh(*arguments, "", expected_status=2).stderr
    assert set(tmp_path.rglob("*")) == paths


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_byte_order_mark_in_a_passphrase_file_is_named(run_fieldmesh, tmp_path, encoding):
    (tmp_path / "secret.txt").write_text(PASSPHRASE + "\r\n", encoding=encoding)
    for arguments in (("authority", "init", "--authority=other"), ("provision", "roster.csv")):
        result = run_fieldmesh(*arguments, "--passphrase-file=secret.txt", expected_status=2)
        assert "byte order mark" in result.stderr
    assert not (tmp_path / "other").exists()


def test_authority_whose_passphrase_has_the_mark_opens(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "\ufeff" + PASSPHRASE)
    run_fieldmesh("authority", "init", "--authority=other")
    (tmp_path / "secret.txt").write_text(PASSPHRASE, encoding="utf-8-sig")
    run_fieldmesh("provision", "roster.csv", "--authority=other", "--passphrase-file=secret.txt")
    assert (tmp_path / "identities/2.identity").exists()
