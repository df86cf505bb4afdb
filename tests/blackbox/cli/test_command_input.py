"""Options, requests and passphrase files as scripts and editors really produce them."""

import subprocess

import pytest
from support.local_mesh import PUMP, RELAY

PASSPHRASE = "passphrase of the test network"


@pytest.fixture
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
@pytest.mark.usefixtures("authority")
def test_empty_path_is_refused_before_any_write(run_fieldmesh, tmp_path, arguments):
    paths = set(tmp_path.rglob("*"))
    assert "the path is empty" in run_fieldmesh(*arguments, "", expected_status=2).stderr
    assert set(tmp_path.rglob("*")) == paths


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.usefixtures("authority")
def test_byte_order_mark_in_a_passphrase_file_is_named(run_fieldmesh, tmp_path, encoding):
    (tmp_path / "secret.txt").write_text(PASSPHRASE + "\r\n", encoding=encoding)
    for arguments in (("authority", "init", "--authority=other"), ("provision", "roster.csv")):
        result = run_fieldmesh(*arguments, "--passphrase-file=secret.txt", expected_status=2)
        assert "byte order mark" in result.stderr
    assert not (tmp_path / "other").exists()


def test_empty_value_does_not_take_the_next_argument(station, run_on_node, bin_directory):
    station.deliver_readings(b"first contact")
    arguments = ("valve", "open", RELAY, "--duration=1h", "--request-id=", "--wait")
    assert "has no value" in run_on_node(PUMP, *arguments, expected_status=2).stderr
    command = [bin_directory / "fieldmeshd", "--sites=", "--solar"]
    assert "has no value" in subprocess.run(command, capture_output=True, text=True).stderr


def test_block_without_letters_matches_only_itself(station):
    station.update_site(RELAY, block="-")
    station.deliver_readings(b"first contact")
    station.start_server()
    for block in (" ", "'"):
        station.post_json("valves", 404, action="open", duration_s=60, block=block)
    assert station.get_valve_commands() == []
    result = station.post_json("valves", action="close", block="-")
    assert [valve["controller"] for valve in result["valves"]] == [RELAY]


def test_post_with_a_query_is_refused(station):
    station.deliver_readings(b"first contact")
    station.start_server()
    station.post_json(f"controllers/{RELAY}/ping?timeout_s=5", 400)
    station.post_json(f"controllers/{RELAY}/valve?expiry_s=1", 400, action="open", duration_s=60)
    assert station.get_valve_commands() == []


def test_option_is_not_the_value_of_another(station, run_on_node, bin_directory):
    station.deliver_readings(b"first contact")
    arguments = ("valve", "open", RELAY, "--duration=1h")
    for option in ("--wait", "--json", "--duration=2h"):
        result = run_on_node(PUMP, *arguments, "--request-id", option, expected_status=2)
        assert '"--request-id" has no value' in result.stderr
    for request_id in (["--request-id=--wait"], ["--request-id", "--x7"]):
        run_on_node(PUMP, *arguments, *request_id)
    command = [bin_directory / "fieldmeshd", "--sites", "--solar"]
    assert "has no value" in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize("command", [
    "fieldmesh replace 2 --with=8 --yes --public-key",
    "fieldmesh-station serve --data-directory=missing --mqtt-host",
    "fieldmeshd --identity=missing --data-directory=data --medium=127.0.0.1:1 --sites",
])
@pytest.mark.usefixtures("authority")
def test_empty_value_does_not_select_the_default(bin_directory, command):
    program, *arguments = command.split()
    result = subprocess.run(
        [bin_directory / program, *arguments, ""], capture_output=True, text=True, timeout=30)
    assert result.returncode == 2
    assert arguments[-1] in result.stderr and "is empty" in result.stderr


@pytest.mark.usefixtures("authority")
def test_order_selects_a_site_without_letters_only_by_its_name(run_fieldmesh, tmp_path):
    (tmp_path / "roster.csv").write_text("id,role,site\n1,pump,P\n2,controller,-\n")
    run_fieldmesh("provision", "roster.csv")
    for name in ("", " ", "'"):
        result = run_fieldmesh("revoke", name, "--yes", expected_status=2)
        assert "is not a provisioned id or site name" in result.stderr
    run_fieldmesh("revoke", "--site=-", "--yes")


def test_valve_of_a_site_without_letters_needs_its_name(station, run_on_node):
    station.update_site(RELAY, site="-")
    station.deliver_readings(b"first contact")
    arguments = ("valve", "open", "--duration=1h", "--sites", station.site_list_path)
    result = run_on_node(PUMP, *arguments, " ", expected_status=2)
    assert "is not a node id or a site name" in result.stderr
    run_on_node(PUMP, *arguments, "-")
