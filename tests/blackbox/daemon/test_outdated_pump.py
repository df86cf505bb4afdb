"""A pump whose disk predates a revocation uses every other record of it."""

import base64
import hashlib
import json
import os
import shutil
from datetime import UTC, date, datetime, timedelta

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, ROSTER, THIEF, wait_until
from support.wall_clock import DAY_S, set_clock_offset


@pytest.fixture
def later_export(local_mesh, run_fieldmesh, tmp_path):
    """The identities and the site list as the authority writes them after the revocation."""
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    run_fieldmesh(
        *("provision", local_mesh.network / "roster.csv", "--authority=own", "--output=later"),
        cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    return tmp_path / "later"


def start_pump(mesh, **options):
    mesh.nodes[PUMP] = mesh.start_process(*mesh.get_daemon_command(PUMP, **options))
    return mesh.connect_client(PUMP)


def expect_only_honest_readings(mesh, run_on_node, pump, honest_ids=(RELAY,)):
    mesh.start_nodes(THIEF)
    wait_until(lambda: mesh.get_status(THIEF)["routes"])
    pump.send_message(b"command", THIEF)
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=6", expected_status=1)

    mesh.start_nodes(*honest_ids)
    run_on_node(RELAY, "send", "honest", "--wait", "--timeout=90")
    assert pump.read_inbox() == [b"honest"]
    assert mesh.connect_client(THIEF).read_inbox() == []


def give_order_to_relay(mesh, run_on_node):
    mesh.start_nodes(RELAY, LEAF)
    run_on_node(RELAY, "submit", mesh.network / "revoke.order")
    for node_id in (RELAY, LEAF):
        mesh.stop_node(node_id)


def test_empty_pump_waits_for_the_revocations_of_its_site_list(
    local_mesh, run_on_node, later_export
):
    give_order_to_relay(local_mesh, run_on_node)
    start_pump(local_mesh, sites=later_export / "sites.json")
    local_mesh.stop_node(PUMP)  # Its directory is no longer empty at the next start.
    pump = start_pump(local_mesh, sites=later_export / "sites.json")

    assert local_mesh.get_status(PUMP)["quarantined"]
    expect_only_honest_readings(local_mesh, run_on_node, pump)


def test_empty_pump_that_a_controller_knows_waits_for_a_majority(local_mesh, run_on_node):
    site_list = local_mesh.network / "identities/sites.json"  # It predates the revocation.
    start_pump(local_mesh, sites=site_list)
    local_mesh.start_nodes(THIEF)
    run_on_node(THIEF, "send", "before the theft", "--wait")
    for node_id in (PUMP, THIEF):
        local_mesh.stop_node(node_id)
    give_order_to_relay(local_mesh, run_on_node)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))

    pump = start_pump(local_mesh, sites=site_list)
    expect_only_honest_readings(local_mesh, run_on_node, pump, (RELAY, LEAF))


def test_pump_on_an_image_serves_no_thief_but_closes_its_valve(station, run_on_node):
    """A pump that was off during the revocation has the files of an image from before it."""
    mesh = station.mesh
    mesh.start_nodes(THIEF)
    for node_id in (RELAY, THIEF):
        station.deliver_readings(b"before the theft", source=node_id)
    run_on_node(PUMP, "valve", "open", THIEF, "--duration=1h", "--wait")
    wait_until(lambda: mesh.get_status(THIEF)["queued_message_count"] == 0)
    for node_id in (PUMP, RELAY):
        mesh.stop_node(node_id)
    pump, thief = start_pump(mesh), mesh.connect_client(THIEF)
    stored_payloads = pump.read_inbox()
    thief.send_message(b"stolen")
    run_on_node(PUMP, "valve", "close", THIEF, "--wait")
    station.start_server()
    assert "1 of 2" in wait_until(lambda: station.get_alarms().get("restore_unconfirmed"))
    assert "only closes" in run_on_node(PUMP, "valve", "open", THIEF, "--duration=1h").stderr
    run_on_node(PUMP, "ping", THIEF)

    assert "1 of 2; revocations unconfirmed" in run_on_node(PUMP, "status").stdout
    assert not thief.call_method("valve_state")["open"]
    assert pump.read_inbox() == stored_payloads
    run_on_node(PUMP, "confirm-restore")
    wait_until(lambda: b"stolen" in pump.read_inbox() and thief.call_method("valve_state")["open"])
    assert "unconfirmed" not in run_on_node(PUMP, "status").stdout


def test_new_pump_without_a_site_list_serves_but_confirms_nothing(local_mesh, run_on_node):
    """It has the files and frames of a new farm with one controller."""
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP, THIEF)
    for _ in range(2):
        run_on_node(THIEF, "send", "stolen", "--wait")
        assert "revocations unconfirmed" in run_on_node(PUMP, "status").stdout
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)

    local_mesh.start_nodes(RELAY)
    wait_until(lambda: local_mesh.get_status(PUMP)["revoked_count"] == 1)
    run_on_node(RELAY, "send", "honest", "--wait")
    run_on_node(PUMP, "confirm-restore")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    wait_until(lambda: not local_mesh.get_status(PUMP)["revocations_unconfirmed"])


def test_spares_that_were_switched_on_once_are_not_waited_for(station):
    station.mesh.start_nodes(LEAF, THIEF)
    for node_id in (RELAY, LEAF, THIEF):
        station.deliver_readings(b"first", source=node_id)
    for node_id in (LEAF, THIEF):
        station.update_site(node_id, spare=True)
        station.mesh.stop_node(node_id)
    station.mesh.stop_node(PUMP)
    start_pump(station.mesh, sites=station.site_list_path)
    station.deliver_readings(b"after the restart")


def write_dated_site_list(mesh, age_days):
    """Returns a site list that lacks the revocation. It has no date if `age_days` is None."""
    document = json.loads((mesh.network / "identities/sites.json").read_text())
    document.pop("written_on", None)
    if age_days is not None:
        document["written_on"] = str(datetime.now(UTC).date() - timedelta(days=age_days))
    path = mesh.directory / "dated-sites.json"
    path.write_text(json.dumps(document))
    return path


@pytest.mark.parametrize("age_days", [8, None, -3])
def test_empty_pump_with_an_old_site_list_refuses_a_thief_with_an_empty_disk(
    local_mesh, run_on_node, age_days
):
    give_order_to_relay(local_mesh, run_on_node)
    pump = start_pump(local_mesh, sites=write_dated_site_list(local_mesh, age_days))
    expect_only_honest_readings(local_mesh, run_on_node, pump, (RELAY, LEAF))


@pytest.mark.parametrize("has_had_session", [False, True])
def test_empty_pump_still_refuses_a_thief_after_a_close_and_a_restart(
    local_mesh, run_on_node, has_had_session
):
    """The pump waits from its start for an old list, and otherwise once it hears the thief."""
    site_list = write_dated_site_list(local_mesh, age_days=0 if has_had_session else 3650)
    if has_had_session:
        local_mesh.start_nodes(PUMP, THIEF)
        run_on_node(THIEF, "send", "before the theft", "--wait")
        for node_id in (PUMP, THIEF):
            local_mesh.stop_node(node_id)
        shutil.rmtree(local_mesh.get_data_directory(PUMP))
    give_order_to_relay(local_mesh, run_on_node)
    start_pump(local_mesh, sites=site_list)
    local_mesh.start_nodes(THIEF)
    shutil.copy(site_list, local_mesh.get_data_directory(PUMP) / "sites.json")
    run_on_node(PUMP, "valve", "close", THIEF, "--wait", "--timeout=90")
    for node_id in (PUMP, THIEF):
        local_mesh.stop_node(node_id)

    pump = start_pump(local_mesh, sites=site_list)
    local_mesh.start_nodes(THIEF)
    wait_until(lambda: local_mesh.get_status(THIEF)["routes"])
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=6", expected_status=1)
    assert pump.read_inbox() == []


def test_new_site_list_lets_a_waiting_pump_serve_its_first_controller(local_mesh, run_on_node):
    start_pump(local_mesh, sites=write_dated_site_list(local_mesh, age_days=30))
    assert local_mesh.get_status(PUMP)["quarantined"]
    local_mesh.stop_node(PUMP)

    pump = start_pump(local_mesh, sites=write_dated_site_list(local_mesh, age_days=6))
    local_mesh.start_nodes(RELAY)
    run_on_node(RELAY, "send", "first", "--wait", "--timeout=90")
    assert pump.read_inbox() == [b"first"]


def start_pump_at_offset(mesh, offset_days, **options):
    command = mesh.get_daemon_command(PUMP, **options)
    environment = os.environ | set_clock_offset(mesh, offset_days * DAY_S)
    mesh.nodes[PUMP] = mesh.start_process(*command, env=environment)
    return mesh.connect_client(PUMP)


def write_undated_identity(mesh):
    """Returns the pump's identity in version 2, as 0.2.0 and 0.3.0 wrote it."""
    prefix, _, text = (mesh.network / f"identities/{PUMP}.identity").read_text().partition(":")
    envelope = base64.b64decode(text)
    assert envelope[1] == 4
    payload = b"\x02" + envelope[12:-4]
    checksum = hashlib.blake2b(b"fieldmesh credential checksum:" + payload, digest_size=32)
    path = mesh.directory / "undated.identity"
    encoded = base64.b64encode(envelope[:1] + payload + checksum.digest()[:4]).decode()
    path.touch(mode=0o600)
    path.write_text(f"{prefix}:{encoded}\n")
    return path


@pytest.mark.parametrize("age_days", [8, -3, None])
def test_empty_pump_with_an_old_identity_and_no_site_list_refuses_a_thief(
    local_mesh, run_on_node, age_days
):
    """A negative age is a clock that has been reset."""
    give_order_to_relay(local_mesh, run_on_node)
    options = {} if age_days else {"identity": write_undated_identity(local_mesh)}
    local_mesh.start_nodes(THIEF)
    for _ in range(2):
        pump = start_pump_at_offset(local_mesh, age_days or 0, **options)
        wait_until(lambda: local_mesh.get_status(PUMP)["witness_count"] == 1)
        pump.send_message(b"command", THIEF)
        run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=4", expected_status=1)
        assert "1 of 8; revocations unconfirmed" in run_on_node(PUMP, "status").stdout
        local_mesh.stop_node(PUMP)

    pump = start_pump_at_offset(local_mesh, age_days or 0, **options)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: local_mesh.get_status(PUMP)["revoked_count"] == 1)
    run_on_node(PUMP, "confirm-restore")
    run_on_node(RELAY, "send", "honest", "--wait", "--timeout=90")
    assert pump.read_inbox() == [b"honest"]
    assert local_mesh.connect_client(THIEF).read_inbox() == []


def test_export_does_not_make_an_old_pump_new(local_mesh, run_fieldmesh, run_on_node, tmp_path):
    """The operator replaces the lost files a month later. The thief has no earlier session."""
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    environment = os.environ | set_clock_offset(local_mesh, 30 * DAY_S)
    environment["FIELDMESH_PASSPHRASE"] = "passphrase of the test network"
    for command in (
        f"authority withdraw {THIEF}",  # The site list must lack the revocation.
        f"provision {local_mesh.network / 'roster.csv'} --output=later",
    ):
        run_fieldmesh(*command.split(), "--authority=own", cwd=tmp_path, env=environment)
    identity = tmp_path / f"later/{PUMP}.identity"
    assert identity.read_text() == (local_mesh.network / "identities" / identity.name).read_text()
    description = json.loads(run_fieldmesh("inspect", identity, "--json").stdout)
    issued_on = description["first_issued_on"]
    assert 0 <= (datetime.now(UTC).date() - date.fromisoformat(issued_on)).days <= 1

    give_order_to_relay(local_mesh, run_on_node)
    site_list = tmp_path / "later/sites.json"
    pump = start_pump_at_offset(local_mesh, 30, identity=identity, sites=site_list)
    expect_only_honest_readings(local_mesh, run_on_node, pump, (RELAY, LEAF))


@pytest.mark.parametrize("is_successor", [False, True])
def test_new_pump_of_an_old_farm_waits(local_mesh, run_fieldmesh, tmp_path, is_successor):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    (tmp_path / "roster.csv").write_text(ROSTER + "9,pump,0,50,\n")
    environment = os.environ | set_clock_offset(local_mesh, 30 * DAY_S)
    environment["FIELDMESH_PASSPHRASE"] = "passphrase of the test network"
    for command in (
        f"authority withdraw {THIEF}",  # The pump must not wait for a known revocation.
        f"replace {PUMP} --with=9 --yes" if is_successor else "provision roster.csv",
    ):
        run_fieldmesh(*command.split(), "--authority=own", cwd=tmp_path, env=environment)

    start_pump_at_offset(local_mesh, 30, identity=tmp_path / "identities/9.identity")

    assert local_mesh.get_status(PUMP)["quarantined"]


def test_correction_of_the_clock_decides_until_a_controller_is_served(local_mesh, run_on_node):
    pump = start_pump_at_offset(local_mesh, 6)
    assert not local_mesh.get_status(PUMP)["quarantined"]
    for offset_days, is_quarantined in ((30, True), (0, False)):
        set_clock_offset(local_mesh, offset_days * DAY_S)
        wait_until(lambda: local_mesh.get_status(PUMP)["quarantined"] == is_quarantined)

    local_mesh.start_nodes(RELAY)
    run_on_node(RELAY, "send", "first", "--wait", "--timeout=90")
    set_clock_offset(local_mesh, 30 * DAY_S)
    run_on_node(RELAY, "send", "second", "--wait", "--timeout=90")
    local_mesh.stop_node(PUMP)
    pump = start_pump_at_offset(local_mesh, 30)
    run_on_node(RELAY, "send", "third", "--wait", "--timeout=90")
    assert pump.read_inbox() == [b"first", b"second", b"third"]


def test_new_pump_waits_for_the_revocations_before_its_issue(
    local_mesh, run_fieldmesh, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    run_fieldmesh(
        *("replace", PUMP, "--with=9", "--yes", "--authority=own", "--output=later"),
        cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    start_pump(local_mesh, identity=tmp_path / "later/9.identity")
    assert local_mesh.get_status(PUMP)["quarantined"]

    client = local_mesh.connect_client(PUMP)
    order = base64.b64decode((local_mesh.network / "revoke.order").read_text().partition(":")[2])
    client.call_method("submit", order=order.hex(), timeout_s=0)
    wait_until(lambda: not local_mesh.get_status(PUMP)["quarantined"])


def test_pump_that_seems_current_refuses_a_listed_id_while_it_hears_no_other(
    local_mesh, run_on_node, later_export
):
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(RELAY, "send", "honest", "--wait", "--timeout=90")
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    shutil.copy(later_export / "sites.json", local_mesh.get_data_directory(PUMP))
    pump = start_pump(local_mesh)

    local_mesh.start_nodes(THIEF)
    wait_until(lambda: local_mesh.get_status(THIEF)["routes"])
    run_on_node(THIEF, "send", "listed", "--wait", "--timeout=6", expected_status=1)

    local_mesh.start_nodes(RELAY)  # It lacks the order too, so nobody has submitted that.
    wait_until(lambda: pump.read_inbox() == [b"honest", b"listed"])


def test_withdrawn_revocation_does_not_hold_up_a_new_pump(local_mesh, run_fieldmesh, tmp_path):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    (tmp_path / "roster.csv").write_text(ROSTER + "9,pump,0,50,\n")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in ("provision roster.csv", f"authority withdraw {THIEF}", "provision roster.csv"):
        run_fieldmesh(*command.split(), "--authority=own", cwd=tmp_path, env=environment)

    start_pump(local_mesh, identity=tmp_path / "identities/9.identity")

    assert not local_mesh.get_status(PUMP)["quarantined"]


def test_rotations_do_not_hide_that_only_the_flash_was_rolled_back(
    local_mesh, run_fieldmesh, run_on_node, tmp_path
):
    flash_path = local_mesh.get_data_directory(PUMP) / "flash.bin"
    local_mesh.start_nodes(PUMP, RELAY)
    old_flash = flash_path.read_bytes()
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    run_on_node(RELAY, "send", "honest", "--wait", "--timeout=90")
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    flash_path.write_bytes(old_flash)
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    rotation = run_fieldmesh(
        "rotate", "--count=5", "--authority=own", cwd=tmp_path, env=environment
    ).stdout
    order = base64.b64decode(rotation.partition(":")[2])

    local_mesh.start_nodes(THIEF)
    local_mesh.connect_client(THIEF).call_method("submit", order=order.hex(), timeout_s=0)
    for _ in range(2):
        pump = start_pump(local_mesh)
        wait_until(lambda: local_mesh.get_status(PUMP)["epoch"] == 5)
        wait_until(lambda: local_mesh.get_status(THIEF)["routes"])
        run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=6", expected_status=1)
        assert pump.read_inbox() == [b"honest"]
        local_mesh.stop_node(PUMP)
