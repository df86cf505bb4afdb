"""A theft at night: a duty key locks out the thief while the root key is elsewhere."""

import json
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.local_mesh import wait_until

ROSTER = """id,role,site,x_m,y_m,pump_id
1,pump,West,0,0,
11,controller,Orchard,180,0,1
12,controller,Ford,180,30,1
13,controller,Meadow,150,60,1
14,controller,Hill,360,0,1
15,controller,Summit,380,40,1
"""
ENVIRONMENT = {
    "FIELDMESH_PASSPHRASE": "passphrase of the root key",
    "FIELDMESH_DUTY_PASSPHRASE": "passphrase of the night shift",
}


class DutyFarm:
    """Runs commands in the directory of an authority that has issued `duty.key` for two ids."""

    def __init__(self, run_fieldmesh, directory):
        self.run_fieldmesh = run_fieldmesh
        self.directory = directory
        (directory / "roster.csv").write_text(ROSTER)
        self.run_command("authority init")
        self.run_command("provision roster.csv")
        shutil.copytree(directory / "authority", directory / "outdated")
        self.run_command("authority delegate duty.key --limit 2 --yes -o delegation.order")
        shutil.copy(directory / "duty.key", directory / "copy.key")

    def run_command(self, command, expected_status=0, **variables):
        environment = os.environ | ENVIRONMENT | variables
        return self.run_fieldmesh(
            *command.split(), cwd=self.directory, env=environment, expected_status=expected_status
        )

    def sign_order(self, command):
        """Returns the name of the order's file."""
        name = f"{len(list(self.directory.glob('*.order')))}.order"
        self.run_command(f"{command} --yes -o {name}")
        return name

    def submit_order(self, name, node_id=11, expected_status=0):
        return self.run_command(f"submit {name} -s mesh/nodes/{node_id}", expected_status)

    def get_status(self, node_id):
        return json.loads(self.run_command(f"status --json -s mesh/nodes/{node_id}").stdout)

    def query_lockout(self, options, expected_status=0):
        command = f"lockout -s mesh/nodes/1 --sites identities/sites.json {options}"
        return self.run_command(command, expected_status).stdout

    def wait_for_lockout(self, node_id):
        assert self.query_lockout(f"{node_id} --wait --timeout 90").startswith("Yes")

    def wait_for_common_key(self, *node_ids):
        def has_common_key():
            key_ids = {self.get_status(node_id)["key_id"] for node_id in node_ids}
            return len(key_ids) == 1 and None not in key_ids

        wait_until(has_common_key)

    def save_order_list(self, node_id):
        wait_until(lambda: self.get_status(node_id)["reconciled"])
        text = self.run_command(f"orders -s mesh/nodes/{node_id}").stdout
        (self.directory / "orders.json").write_text(text)


@pytest.fixture
def offline_farm(run_fieldmesh):
    with tempfile.TemporaryDirectory() as directory:
        yield DutyFarm(run_fieldmesh, Path(directory))


@pytest.fixture
def farm(offline_farm):
    offline_farm.run_command("cluster up --identities identities")
    try:
        offline_farm.submit_order("delegation.order")
        offline_farm.wait_for_common_key(1, 11, 12, 13, 14, 15)
        yield offline_farm
    finally:
        offline_farm.run_command("cluster down")


def test_duty_key_locks_out_a_thief_and_its_revocation_outlasts_it(farm):
    authority = farm.directory / "authority"
    authority.rename(farm.directory / "safe")
    order = farm.sign_order("revoke Ford --duty-key duty.key --sites identities/sites.json")
    assert "Newly revoked: 12." in farm.submit_order(order).stdout
    farm.wait_for_lockout(12)
    assert farm.get_status(12)["key_id"] != farm.get_status(1)["key_id"]
    assert "has revoked 1 of 2" in farm.run_command("status -s mesh/nodes/1").stdout
    farm.run_command("cluster stop 1")
    farm.run_command("cluster start 1")
    farm.wait_for_lockout(12)

    past_limit = farm.sign_order("revoke 13 14 --duty-key copy.key")
    assert "exceeds the limit" in farm.submit_order(past_limit, expected_status=2).stderr

    (farm.directory / "safe").rename(authority)
    uninformed = farm.sign_order("authority cancel-duty-key --void 1")
    assert "ids 12, which the root" in farm.submit_order(uninformed, expected_status=2).stderr
    assert "cancelled" not in farm.run_command("authority status").stdout
    farm.save_order_list(11)
    farm.submit_order(farm.sign_order("authority cancel-duty-key --orders orders.json"))
    wait_until(lambda: farm.get_status(1)["duty_key"]["id_limit"] == 0)
    farm.wait_for_lockout(12)
    wait_until(lambda: farm.get_status(15)["key_final"])
    late = farm.sign_order("revoke 13 --duty-key duty.key")
    assert "cancelled" in farm.submit_order(late, expected_status=2).stderr
    assert farm.get_status(11)["revoked_count"] == 1
    assert json.loads(farm.run_command("authority status --json").stdout)["revoked_ids"] == [12]


def test_take_over_restores_the_final_key_and_keeps_the_duty_key(farm):
    farm.submit_order(farm.sign_order("revoke 12 --duty-key duty.key"))
    assert not farm.get_status(11)["key_final"]
    farm.save_order_list(11)

    farm.submit_order(farm.sign_order("authority take-over --orders orders.json"))
    wait_until(lambda: farm.get_status(15)["key_final"])
    assert "limit 2, 1 known to be used" in farm.run_command("authority status").stdout
    farm.submit_order(farm.sign_order("revoke 13 --duty-key duty.key"))
    farm.wait_for_lockout(13)

    farm.save_order_list(11)
    recovery = "authority recover --authority outdated --sites identities/sites.json --yes"
    assert "ids 13. Run" in farm.run_command(f"{recovery} --orders orders.json").stderr
    rotation = farm.sign_order("rotate --cumulative --authority outdated")
    farm.submit_order(rotation)
    wait_until(lambda: farm.get_status(15)["key_final"])


def test_two_sets_of_one_key_merge_and_the_answer_waits_for_the_root(farm):
    farm.run_command("cluster cut 14 15 13")
    farm.submit_order(farm.sign_order("revoke 12 --duty-key duty.key"))
    farm.submit_order(farm.sign_order("revoke 2 3 --duty-key copy.key"), node_id=14)
    farm.run_command("cluster heal")

    farm.wait_for_common_key(1, 11, 13, 14, 15)
    assert farm.get_status(1)["duty_key"]["closed"]
    assert [farm.get_status(node_id)["revoked_count"] for node_id in (1, 14)] == [1, 2]
    answer = farm.query_lockout("12", expected_status=1)
    assert answer.startswith("Unknown") and "device 12 (Ford)" in answer

    # The pump lacks ids 2 and 3, so neither its list nor a plain cancellation settles the key.
    farm.save_order_list(11)
    farm.submit_order(farm.sign_order("authority cancel-duty-key --orders orders.json"))
    farm.wait_for_common_key(1, 11, 13, 14, 15)
    answer = farm.query_lockout("", expected_status=1)
    assert answer.startswith("Unknown") and "--void 1" in answer
    assert json.loads(farm.run_command("inspect copy.key --json").stdout)["revoked_ids"] == [2, 3]

    farm.save_order_list(14)
    farm.submit_order(farm.sign_order("authority cancel-duty-key --orders orders.json --void 1"))
    farm.wait_for_lockout("12 2 3")


@pytest.mark.parametrize("command", ["delegate next.key --limit 2", "cancel-duty-key"])
def test_duty_order_that_has_crossed_a_delegation_locks_out_the_thief(farm, command):
    farm.run_command("cluster cut 14 15")
    farm.submit_order(farm.sign_order("revoke 12 --duty-key duty.key"), node_id=14)
    farm.submit_order(farm.sign_order(f"authority {command}"))
    farm.wait_for_common_key(1, 11, 12, 13)
    for action in ("stop", "start"):
        farm.run_command(f"cluster {action} 14 15")
    farm.run_command("cluster heal")

    assert farm.query_lockout("--wait --timeout 90").startswith("Yes")
    farm.wait_for_lockout(12)
    assert farm.get_status(12)["key_id"] != farm.get_status(1)["key_id"]

    farm.save_order_list(1)
    farm.submit_order(farm.sign_order("authority take-over --orders orders.json"))
    wait_until(lambda: farm.get_status(15)["key_final"])
    assert json.loads(farm.run_command("authority status --json").stdout)["revoked_ids"] == [12]


def test_outdated_authority_learns_that_its_delegation_conflicts(farm):
    order = farm.sign_order("authority delegate other.key --limit 9 --authority outdated")

    assert "already has serial 1" in farm.submit_order(order, expected_status=2).stderr
    assert farm.get_status(11)["duty_key"]["id_limit"] == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("1", "id 1 is a pump"),
        ("16", "id 16 is above 15"),
        ("11 12 13", "has revoked 0 of at most 2"),
        ("Ford", "needs --sites"),
        ("7 --sites identities/sites.json", "id 7 is not provisioned"),
    ],
)
def test_refused_revocation_leaves_the_key_unchanged(offline_farm, arguments, message):
    result = offline_farm.run_command(f"revoke {arguments} --duty-key duty.key --yes", 2)

    assert message in result.stderr and result.stdout == ""
    directory = offline_farm.directory
    assert (directory / "duty.key").read_text() == (directory / "copy.key").read_text()


def test_key_file_is_private_and_needs_its_own_passphrase(offline_farm):
    assert (offline_farm.directory / "duty.key").stat().st_mode & 0o777 == 0o600
    result = offline_farm.run_command(
        "revoke 12 --duty-key duty.key --yes",
        2,
        FIELDMESH_DUTY_PASSPHRASE=ENVIRONMENT["FIELDMESH_PASSPHRASE"],
    )
    assert "incorrect passphrase" in result.stderr
    result = offline_farm.run_command("authority delegate duty.key --limit 2 --yes", 2)
    assert "already exists" in result.stderr
    offline_farm.run_command("authority delegate new.key --limit 26 --yes", 2)

    order = offline_farm.sign_order("revoke 12 --duty-key duty.key")
    fields = json.loads(offline_farm.run_command(f"inspect {order} --json").stdout)
    assert (fields["signature"], fields["revoked_sites"]) == ("valid", ["Ford"])
    text = offline_farm.run_command("inspect duty.key").stdout
    secret = json.loads((offline_farm.directory / "duty.key").read_text())["sealed_secret"]
    assert "Ford" in text and secret not in text
    result = offline_farm.run_command("inspect identities/sites.json", 2)
    assert "not a fieldmesh-duty-key" in result.stderr


def test_new_pump_gets_no_id_that_the_duty_key_can_revoke(offline_farm):
    roster_path = offline_farm.directory / "roster.csv"
    roster_path.write_text(ROSTER + "2,pump,East,500,0,\n")
    assert "an id above 15" in offline_farm.run_command("provision roster.csv", 2).stderr
    offline_farm.sign_order("authority cancel-duty-key")
    assert "--void 1" in offline_farm.run_command("provision roster.csv", 2).stderr
    assert not (offline_farm.directory / "identities/2.identity").exists()

    roster_path.write_text(ROSTER + "20,pump,East,500,0,\n21,controller,Mill,600,0,20\n")
    offline_farm.run_command("provision roster.csv")
    assert "cannot revoke 1 newer" in offline_farm.run_command("authority status").stdout


def test_take_over_refuses_a_forged_order(offline_farm):
    order = offline_farm.sign_order("revoke 12 --duty-key duty.key")
    other = offline_farm.sign_order("authority delegate other.key --limit 2 --authority outdated")
    orders = [(offline_farm.directory / name).read_text().strip() for name in (other, order)]
    document = {"format": "fieldmesh-orders", "version": 1, "orders": orders}
    (offline_farm.directory / "orders.json").write_text(json.dumps(document))

    result = offline_farm.run_command("authority take-over --orders orders.json --yes", 2)

    assert "signature is invalid" in result.stderr


def test_duty_order_counts_after_the_roots_order_for_the_same_id(farm):
    farm.submit_order(farm.sign_order("revoke 12"))
    epoch = farm.get_status(11)["epoch"]

    result = farm.submit_order(farm.sign_order("revoke 12 --duty-key duty.key"))

    assert farm.get_status(11)["epoch"] == epoch + 1
    assert "revokes nobody" in result.stderr


def test_delegation_of_a_retired_key_can_be_submitted_again(farm):
    farm.submit_order(farm.sign_order("authority delegate next.key --limit 2"))

    assert "changed nothing" in farm.submit_order("delegation.order").stdout


def test_second_revocation_fails_while_the_first_has_the_key(offline_farm):
    pipe_path = offline_farm.directory / "passphrase"
    os.mkfifo(pipe_path)
    command = "revoke --duty-key duty.key --yes"
    with ThreadPoolExecutor() as executor:
        first = executor.submit(
            offline_farm.run_command, f"{command} 11 --duty-passphrase-file passphrase"
        )
        # Opening the pipe waits until the first command reads it.
        with pipe_path.open("w") as pipe:
            assert "in use" in offline_farm.run_command(f"{command} 12", 1).stderr
            pipe.write(ENVIRONMENT["FIELDMESH_DUTY_PASSPHRASE"])
        first.result()

    offline_farm.run_command(f"{command} 12")
    fields = json.loads(offline_farm.run_command("inspect duty.key --json").stdout)
    assert fields["revoked_ids"] == [11, 12]


def test_preview_shows_signs_of_an_outdated_site_list(offline_farm):
    offline_farm.sign_order("revoke Ford")
    offline_farm.run_command("provision roster.csv")
    os.utime(offline_farm.directory / "identities/sites.json", (1_600_000_000, 1_600_000_000))
    preview = offline_farm.run_command(
        "revoke Ford Hill --duty-key duty.key --sites identities/sites.json --dry-run").stdout
    assert '"Ford" (already revoked)' in preview and '"Hill"\n' in preview
    assert "2020-09-13" in preview


def test_revocable_pump_is_refused_before_the_preview(offline_farm):
    result = offline_farm.run_command("replace West --with 9 --dry-run", expected_status=2)
    assert "an id above 15" in result.stderr and "permanently" not in result.stderr
