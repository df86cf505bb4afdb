"""A pump whose disk predates a revocation uses every other record of it."""

import base64
import json
import os
import shutil

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, ROSTER, THIEF, wait_until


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
    """No operator confirms the pump, at this start or a later one."""
    mesh.confirms_empty_pumps = False
    mesh.nodes[PUMP] = mesh.start_process(*mesh.get_daemon_command(PUMP, **options))
    return mesh.connect_client(PUMP)


def expect_only_honest_readings(mesh, run_on_node, pump):
    mesh.start_nodes(THIEF)
    wait_until(lambda: mesh.get_status(THIEF)["routes"])
    pump.send_message(b"command", THIEF)
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=6", expected_status=1)

    mesh.start_nodes(RELAY, LEAF)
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
    local_mesh.start_nodes(PUMP, THIEF)
    run_on_node(THIEF, "send", "before the theft", "--wait")
    for node_id in (PUMP, THIEF):
        local_mesh.stop_node(node_id)
    give_order_to_relay(local_mesh, run_on_node)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))

    pump = start_pump(local_mesh, sites=site_list)
    expect_only_honest_readings(local_mesh, run_on_node, pump)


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


def test_empty_pump_without_a_site_list_waits_for_the_operator(local_mesh, run_on_node):
    """It has the files and frames of a new farm with one controller."""
    give_order_to_relay(local_mesh, run_on_node)
    local_mesh.start_nodes(THIEF)
    for _ in range(2):
        pump = start_pump(local_mesh)
        wait_until(lambda: local_mesh.get_status(PUMP)["witness_count"] == 1)
        pump.send_message(b"command", THIEF)
        run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=4", expected_status=1)
        assert "1 of 8; revocations unconfirmed" in run_on_node(PUMP, "status").stdout
        local_mesh.stop_node(PUMP)

    pump = start_pump(local_mesh)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: local_mesh.get_status(PUMP)["revoked_count"] == 1)
    run_on_node(PUMP, "confirm-restore")
    run_on_node(RELAY, "send", "honest", "--wait", "--timeout=90")
    assert pump.read_inbox() == [b"honest"]
    assert local_mesh.connect_client(THIEF).read_inbox() == []

    local_mesh.stop_node(PUMP)
    start_pump(local_mesh)
    run_on_node(RELAY, "send", "after the restart", "--wait", "--timeout=90")
    assert not local_mesh.get_status(PUMP)["revocations_unconfirmed"]


def test_pump_that_0_4_0_has_left_unconfirmed_restarts_without_the_operator(station):
    station.deliver_readings(b"before the upgrade")
    station.mesh.stop_node(PUMP)
    marker_path = station.mesh.get_data_directory(PUMP) / "station.unconfirmed"
    marker_path.write_text("")
    start_pump(station.mesh)
    station.deliver_readings(b"after the upgrade")
    assert not marker_path.exists()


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


def test_empty_pump_of_a_new_farm_refuses_a_thief_with_an_empty_disk(local_mesh, run_on_node):
    give_order_to_relay(local_mesh, run_on_node)
    pump = start_pump(local_mesh, sites=local_mesh.network / "identities/sites.json")
    expect_only_honest_readings(local_mesh, run_on_node, pump)


@pytest.mark.parametrize("has_had_session", [False, True])
def test_empty_pump_still_refuses_a_thief_after_a_close_and_a_restart(
    local_mesh, run_on_node, has_had_session
):
    site_list = local_mesh.network / "identities/sites.json"  # It predates the revocation.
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


@pytest.mark.parametrize("is_successor", [False, True])
def test_added_pump_waits(local_mesh, run_fieldmesh, tmp_path, is_successor):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    (tmp_path / "roster.csv").write_text(ROSTER + "9,pump,0,50,\n")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in (
        f"authority withdraw {THIEF}",  # The pump must not wait for a known revocation.
        f"replace {PUMP} --with=9 --yes" if is_successor else "provision roster.csv",
    ):
        run_fieldmesh(*command.split(), "--authority=own", cwd=tmp_path, env=environment)

    start_pump(local_mesh, identity=tmp_path / "identities/9.identity")

    assert local_mesh.get_status(PUMP)["quarantined"]


def start_pump_9_with_witness(mesh, identity):
    """Starts pump 9 beside RELAY, which its site list makes its only controller."""
    mesh.network = shutil.copytree(mesh.network, mesh.directory / "network")
    (mesh.network / "roster.csv").write_text(ROSTER + "9,pump,0,50,\n")
    mesh.medium.kill()
    mesh.medium.wait()
    mesh.start_medium()
    site_list = mesh.network / "identities/sites.json"
    document = json.loads(site_list.read_text())
    pump_site, relay_site = (site for site in document["sites"] if site["id"] in (PUMP, RELAY))
    document["sites"] = [relay_site | {"pump_id": 9}, pump_site | {"id": 9}]
    site_list.write_text(json.dumps(document))
    start_pump(mesh, identity=identity, sites=site_list)
    mesh.start_nodes(RELAY)


def test_new_pump_waits_for_the_revocations_before_its_issue(
    local_mesh, run_fieldmesh, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    run_fieldmesh(
        *("replace", PUMP, "--with=9", "--yes", "--authority=own", "--output=later"),
        cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    start_pump_9_with_witness(local_mesh, tmp_path / "later/9.identity")
    wait_until(lambda: local_mesh.get_status(PUMP)["witness_count"] == 1)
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

    start_pump_9_with_witness(local_mesh, tmp_path / "identities/9.identity")

    wait_until(lambda: not local_mesh.get_status(PUMP)["quarantined"])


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
