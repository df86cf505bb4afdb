"""`fieldmesh send`, `inbox`, `submit` and `status` against running nodes."""

import base64
import json
import signal
import subprocess
import time

import pytest
from support.local_mesh import (
    LEAF,
    NODE_IDS,
    PUMP,
    RELAY,
    THIEF,
    TIMEOUT_S,
    pause_process,
    wait_until,
)


def read_if_stable(flash_path):
    """Returns None while a new node is still formatting its flash pages."""
    contents = flash_path.read_bytes()
    time.sleep(1)
    return contents if flash_path.read_bytes() == contents else None


def test_revocation_locks_the_thief_out_while_traffic_continues(local_mesh, run_on_node):
    local_mesh.start_nodes(*NODE_IDS)
    assert "acknowledged" in run_on_node(LEAF, "send", "moisture 31%", "--wait").stdout
    run_on_node(THIEF, "send", "not yet stolen", "--wait")
    old_key = local_mesh.get_status(THIEF)["key_id"]

    assert "epoch 1" in run_on_node(LEAF, "submit", local_mesh.network / "revoke.order").stdout
    wait_until(lambda: local_mesh.get_status(PUMP)["key_id"] not in (None, old_key))
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout", 1, expected_status=1)
    run_on_node(LEAF, "send", "moisture 30%", "--wait")
    run_on_node(PUMP, "send", "sample now", "--to", LEAF, "--wait")

    new_key = local_mesh.get_status(PUMP)["key_id"]
    for node_id in NODE_IDS:
        assert (new_key in run_on_node(node_id, "status").stdout) == (node_id != THIEF)
    listing = run_on_node(PUMP, "inbox").stdout
    cursor = int(listing.split()[0])
    assert listing.splitlines() == [
        f"{cursor} from 3: moisture 31%",
        f"{cursor + 1} from 4: not yet stolen",
        f"{cursor + 2} from 3: moisture 30%",
    ]
    assert run_on_node(LEAF, "inbox").stdout.partition(" ")[2] == "from 1: sample now\n"
    assert "revoked" in run_on_node(PUMP, "send", "x", "--to", THIEF, expected_status=1).stderr


def test_invalid_orders_are_refused_and_change_nothing(local_mesh, run_on_node):
    local_mesh.start_nodes(RELAY)
    prefix, text = (local_mesh.network / "revoke.order").read_text().split(":")
    order = base64.b64decode(text)
    flash_path = local_mesh.get_data_directory(RELAY) / "flash.bin"
    expected_flash = wait_until(lambda: read_if_stable(flash_path))

    def format_order(payload):
        return f"{prefix}:{base64.b64encode(payload).decode()}"

    for argument, expected_reason in (
        (format_order(order[:-1] + bytes([order[-1] ^ 1])), "forged"),
        (format_order(order[:-5]), "truncated"),
        (f"{prefix}:{text[:41]}", "truncated"),
        (format_order(b"\x63" + order[1:]), "version"),
        (format_order(order + bytes(500_000)), "limit"),
        ((local_mesh.network / "foreign.order").read_text(), "another network"),
    ):
        result = run_on_node(RELAY, "submit", "-", "--json", input=argument, expected_status=2)
        assert expected_reason in json.loads(result.stdout)["error"]
    assert json.loads(run_on_node(RELAY, "status", "--json").stdout)["epoch"] == 0
    assert flash_path.read_bytes() == expected_flash


def test_redundant_order_says_what_to_do(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    order = (local_mesh.network / "rotate.order").read_text()
    for expected_outcome in ("applied", "redundant"):
        result = json.loads(run_on_node(RELAY, "submit", order, "--json").stdout)
        assert (result["outcome"], result["epoch"]) == (expected_outcome, 1)
    text = run_on_node(RELAY, "submit", order).stdout
    assert "changed nothing" in text and "fieldmesh rotate --count 2" in text


def test_inbox_escapes_every_byte_value(local_mesh, run_on_node, tmp_path):
    local_mesh.start_nodes(PUMP, RELAY)
    payloads = [bytes(range(200)), bytes(range(200, 256)), b""]
    (tmp_path / "payload").write_bytes(payloads[0])
    run_on_node(RELAY, "send", "--file", tmp_path / "payload")
    run_on_node(RELAY, "send", "--hex", payloads[1].hex())
    run_on_node(RELAY, "send", "--file", "-", "--wait", input="")

    lines = run_on_node(PUMP, "inbox").stdout.split("\n")[:-1]
    assert len(lines) == 3 and all(line.isascii() and line.isprintable() for line in lines)
    items = map(json.loads, run_on_node(PUMP, "inbox", "--json").stdout.splitlines())
    assert [bytes.fromhex(item["payload"]) for item in items] == payloads


def test_inbox_resumes_from_a_cursor_and_follows(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(RELAY, "send", "a", "--wait")
    cursor = int(run_on_node(PUMP, "inbox").stdout.split()[0])
    follower = local_mesh.start_process(
        *(local_mesh.bin_directory / "fieldmesh", "inbox", "--follow", "--limit=2"),
        *("--after", cursor, "--socket", local_mesh.get_data_directory(PUMP)),
        stdout=subprocess.PIPE,
    )
    for payload in "bcd":
        run_on_node(RELAY, "send", payload, "--wait")

    listing = follower.communicate(timeout=TIMEOUT_S)[0]
    assert listing == f"{cursor + 1} from 2: b\n{cursor + 2} from 2: c\n"
    assert run_on_node(PUMP, "inbox", "--last", 1).stdout == f"{cursor + 3} from 2: d\n"
    result = run_on_node(PUMP, "inbox", "--after", cursor + 4, expected_status=2)
    assert f"last cursor {cursor + 3}" in result.stderr
    run_on_node(PUMP, "inbox", "--after=-1", expected_status=2)


def test_invalid_messages_are_refused(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    for node_id, arguments, expected_reason in (
        (RELAY, ["x" * 201], "limit is 200"),
        (RELAY, ["--hex", "abc"], "hexadecimal"),
        (RELAY, ["x", "--to", 0], "--to"),
        (RELAY, ["x", "--to", LEAF], "pump"),
        (PUMP, ["x"], "--to"),
    ):
        assert expected_reason in run_on_node(node_id, "send", *arguments, expected_status=2).stderr
        assert local_mesh.get_status(node_id)["queued_message_count"] == 0


def test_wait_times_out_and_leaves_the_message_queued(local_mesh, run_on_node):
    local_mesh.start_nodes(RELAY)
    result = run_on_node(RELAY, "send", "x", "--wait", "--timeout=2", "--json", expected_status=1)
    assert json.loads(result.stdout)["state"] == "queued"
    assert local_mesh.get_status(RELAY)["queued_message_count"] == 1


def test_stopped_or_paused_node_is_reported(local_mesh, run_on_node):
    assert "fieldmeshd is running" in run_on_node(RELAY, "status", expected_status=1).stderr
    local_mesh.start_nodes(RELAY)
    pause_process(local_mesh.nodes[RELAY])
    result = run_on_node(RELAY, "status", "--timeout=0.2", expected_status=1)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    assert "timed out" in result.stderr


@pytest.mark.parametrize(
    "command", ["submit", "send", "inbox", "status", "valve open", "valve close", "valve status"]
)
def test_help_lists_the_common_options(run_fieldmesh, command):
    text = run_fieldmesh(*command.split(), "--help").stdout
    assert "--json" in text and "--socket" in text
