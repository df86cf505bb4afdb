"""Reads captures of `fieldmesh sim --pcap` with tshark and the Lua dissector."""

import json
import os
import re
import struct
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from conftest import REPOSITORY_ROOT

SCENARIO = """warmup_s = 30
duration_s = 30
field = { node_count = 12, pump_count = 1, width_m = 500, height_m = 500 }
radio.power = "%s"
event = [{ at_s = 5, action = "revoke", nodes = [7], via = [1] }]
"""
PCAP_HEADER = struct.pack(">IHHQII", 0xA1B2C3D4, 2, 4, 0, 255, 147)
CAPTURE_HEADER = bytes.fromhex("01 00 000011")


def read_fields(capture_path: Path, display_filter: str, *names: str) -> list[tuple[str, ...]]:
    """Returns the fields of each matching frame. A name without _ws. is relative to fieldmesh."""
    command = ["tshark", "-n", "-r", capture_path, "-Y", display_filter, "-T", "fields"]
    command += [f"-e{name}" if name.startswith("_ws.") else f"-efieldmesh.{name}" for name in names]
    # HOME hides the user's own plugins, which may include a copy of this one.
    environment = {"PATH": os.environ["PATH"], "HOME": str(capture_path.parent)}
    command.append(f"-Xlua_script:{REPOSITORY_ROOT}/tools/wireshark/fieldmesh.lua")
    result = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)
    assert result.returncode == 0 and "Lua" not in result.stderr, result.stderr
    return [tuple(line.split("\t")) for line in result.stdout.splitlines()]


def write_capture(path: Path, frames: list[bytes]) -> Path:
    packets = [CAPTURE_HEADER + frame for frame in frames]
    records = [struct.pack(">QII", 0, len(packet), len(packet)) + packet for packet in packets]
    path.write_bytes(PCAP_HEADER + b"".join(records))
    return path


@pytest.fixture(scope="module", params=["always_on", "low"])
def capture_path(request, run_fieldmesh, tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("capture")
    (directory / "scenario.toml").write_text(SCENARIO % request.param)
    run_fieldmesh("sim", directory / "scenario.toml", "--output", directory, "--pcap")
    return directory / "air.pcap"


def test_every_frame_is_dissected_and_counts_match_the_report(capture_path):
    radio = json.loads(capture_path.with_name("report.json").read_text())["radio"]
    summaries = read_fields(capture_path, "fieldmesh && !_ws.expert", "_ws.col.Info")
    counts = Counter(summary.split(",")[0].removesuffix("_sampled") for (summary,) in summaries)
    assert counts == Counter(radio["frames_by_type"])


def test_fields_match_the_history(capture_path):
    events = map(json.loads, capture_path.with_name("history.jsonl").read_text().splitlines())
    keys = {event["epoch"]: event["key_id"] for event in events if event["event"] == "epoch"}

    pump_beacons = "fieldmesh.source == 1 && fieldmesh.advert.pump"
    adverts = read_fields(capture_path, pump_beacons, "key_id", "advert.pump", "advert.epoch")
    assert set(adverts) == {(f"0x{keys[epoch][:4]}", "1", str(epoch)) for epoch in (0, 1)}

    names = ("source", "certificate.id", "certificate.role")
    certificates = read_fields(capture_path, "fieldmesh.certificate.id", *names)
    controllers = {(str(node_id), str(node_id), "1") for node_id in range(2, 13)}
    assert set(certificates) == controllers | {("1", "1", "2")}

    names = ("source", "epoch", "commitment")
    *offer, commitment = read_fields(capture_path, 'fieldmesh.type == "key_offer"', *names)[0]
    assert offer == ["1", "1"]
    heads = read_fields(capture_path, "fieldmesh.order.revoked", "source", "order.revoked")
    assert heads[0] == ("1", "7")
    assert commitment.startswith(keys[1])


def test_every_frame_type_is_known_and_no_length_causes_a_lua_error(tmp_path):
    header = (REPOSITORY_ROOT / "src/core/wire/frame.h").read_text()
    frame_types = [bytes.fromhex(value) for value in re.findall(r"k\w+ = 0x(\w\w),", header)]
    assert frame_types
    frames = [
        frame_type + filler * size
        for frame_type in frame_types for filler in (b"\x00", b"\x09") for size in range(248)
    ]
    path = write_capture(tmp_path / "lengths.pcap", frames)
    assert read_fields(path, "!fieldmesh || _ws.lua.error || fieldmesh.unknown_type", "type") == []


def test_abnormal_frames_are_flagged(tmp_path):
    messages = {
        "ee 000011 000001 0000" + "00" * 24: "",
        "ee 000011 000001 00": "The length does not match the type",
        "ee 000011 000001 0000" + "00" * 23: "The length does not match the type",
        "ee 000011 000001 0000" + "00" * 25: "The length does not match the type",
        "": "The length does not match the type",
        "ee 000012 000001 0000" + "00" * 24: "The source is not the transmitter",
        "ff": "Unknown frame type",
    }
    path = write_capture(tmp_path / "abnormal.pcap", [bytes.fromhex(frame) for frame in messages])
    rows = read_fields(path, "fieldmesh", "_ws.expert.message")
    assert [message for (message,) in rows] == list(messages.values())
