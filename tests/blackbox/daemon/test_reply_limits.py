"""Every reply of the local socket fits its line, with all stated limits reached at once."""

import base64
import json
import os
import shutil

import pytest
from support.local_mesh import PUMP, RELAY, ROSTER, wait_until
from support.local_station import LocalStation

MAX_LINE_BYTES = 128 * 1024
# The longest ids give the longest replies.
OLD_PUMP, NEW_PUMP = 16_000_000, 16_000_001
MOVED_IDS = range(16_100_000, 16_108_000)
REVOKED_IDS = range(16_200_000, 16_208_192)


@pytest.fixture(scope="module")
def provisioned_network(provisioned_network, run_fieldmesh, tmp_path_factory):
    """A LocalMesh's network with an order of MOVED_IDS and one of REVOKED_IDS."""
    directory = tmp_path_factory.mktemp("limits")
    shutil.copy(provisioned_network / "scenario.toml", directory)
    (directory / "roster.csv").write_text(ROSTER)
    rows = [f"{pump},pump,{9000 + pump - OLD_PUMP},0," for pump in (OLD_PUMP, NEW_PUMP)]
    rows += [f"{id_},controller,{9000 + id_ % 100},{id_ % 9000},{OLD_PUMP}" for id_ in MOVED_IDS]
    (directory / "farm.csv").write_text(ROSTER + "\n".join(rows))
    for name, ids in (("moved.txt", MOVED_IDS), ("revoked.txt", REVOKED_IDS)):
        (directory / name).write_text("\n".join(map(str, ids)))
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in (
        "authority init",
        "provision farm.csv",
        f"move --file moved.txt --to {NEW_PUMP} --yes --output move.order",
        "revoke --file revoked.txt --allow-unknown --yes --output revoke.order",
    ):
        run_fieldmesh(*command.split(), cwd=directory, env=environment)
    return directory


def read_reply(client):
    line = client.lines.readline()
    assert len(line) <= MAX_LINE_BYTES
    return json.loads(line)


def test_tools_work_with_every_id_and_move_in_force(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    station = LocalStation(local_mesh)
    client = local_mesh.connect_client(PUMP)

    def call_method(method, **parameters):
        client.write_request(method, id=2**64 - 1, **parameters)
        return read_reply(client)["result"]

    for name in ("move.order", "revoke.order"):
        order = base64.b64decode((local_mesh.network / name).read_text().partition(":")[2])
        call_method("submit", order=order.hex(), timeout_s=0)
    page = call_method("revocations")
    assert page["revoked"] == list(REVOKED_IDS)
    moves = page["assignments"]
    while page["next"]:
        page = call_method("revocations", first=page["next"])
        moves += page["assignments"]
    assert moves == [{"id": id_, "pump": NEW_PUMP} for id_ in MOVED_IDS]
    client.write_request("subscribe")
    while (event := read_reply(client)["item"])["event"] != "revocation":
        pass
    assert len(event["revoked"]) == len(REVOKED_IDS)

    options = ("--json", "--sites", station.site_list_path)
    lockout = json.loads(run_on_node(PUMP, "lockout", *options, expected_status=1).stdout)
    pumps = {device["id"]: device["pump"] for device in lockout["unconfirmed_controllers"]}
    assert {pumps[id_] for id_ in MOVED_IDS} == {NEW_PUMP}
    station.start_server()
    wait_until(lambda: local_mesh.get_status(RELAY)["revoked_count"])
    assert station.get_json("rotation")["epoch"] == lockout["epoch"]
    assert "node_down" not in station.get_alarms()
    station.stop_server()


@pytest.mark.parametrize("field", ["method", "parameter", "payload", "message_id"])
def test_error_that_quotes_the_request_fits_its_line(local_mesh, field):
    text = "\x7f\u00e9" * 40_000  # The reply escapes these.
    request = {
        "method": {"method": text},
        "parameter": {"method": "status", text: 1},
        "payload": {"method": "send", "payload": text},
        "message_id": {"method": "await", "destination": PUMP, "message_id": text},
    }[field]
    local_mesh.start_nodes(RELAY)
    client = local_mesh.connect_client(RELAY)
    client.connection.sendall(json.dumps({"id": 1} | request, ensure_ascii=False).encode() + b"\n")
    assert read_reply(client)["error"]["code"] == "bad_request"
