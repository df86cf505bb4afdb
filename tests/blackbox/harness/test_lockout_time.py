"""`rotations[].lockout_s` of a simulation is the time of the product's own answer."""

import json

import pytest

SCENARIO = """
seed = 1
warmup_s = 40
duration_s = 120
drain_s = 10

[field]
node_count = 120
pump_count = 3
width_m = 2400
height_m = 700

[[event]]
at_s = 100
action = "rotate"
via = { near = [0, 0], count = 1 }
"""
STRIP_SCENARIO = """
warmup_s = 60
duration_s = 70
drain_s = 10
field = { node_count = 700, pump_count = 2, width_m = 24000, height_m = 450 }
traffic = { reading_interval_s = 0, commands_per_s = 0 }
event = [
  { at_s = 10, action = "rotate", via = [1] },
  { at_s = 35, action = "rotate", via = [1] },
  { at_s = 60, action = "rotate", via = [1] },
]
"""
RESTARTED_PUMP_IDS = [pump_id for pump_id in range(1, 49) if pump_id % 8 < 5]
STRIP_OF_PUMPS_SCENARIO = f"""
warmup_s = 120
duration_s = 160
drain_s = 0
field = {{ node_count = 128, pump_count = 48, width_m = 4156, height_m = 461 }}
radio = {{ profile = "oqpsk-250k", loss = 0.05 }}
traffic = {{ commands_per_s = 0.03 }}
event = [
  {{ at_s = 5, action = "kill", nodes = {RESTARTED_PUMP_IDS} }},
  {{ at_s = 25, action = "restart", nodes = {RESTARTED_PUMP_IDS} }},
  {{ at_s = 100, action = "rotate", via = [24] }},
]
"""
KILL_EVENT = """
[[event]]
at_s = {}
action = "kill"
nodes = {{ near = [0, 700], count = 1 }}
"""


@pytest.mark.parametrize("killed_at_s, is_answered", [(None, True), (1, True), (99, False)])
def test_only_a_device_that_was_already_silent_is_not_waited_for(
    run_fieldmesh, tmp_path, killed_at_s, is_answered
):
    header, rotation_event = SCENARIO.split("[[event]]")
    kill_event = KILL_EVENT.format(killed_at_s) if killed_at_s else ""
    path = tmp_path / "scenario.toml"
    path.write_text(f"{header}{kill_event}[[event]]{rotation_event}")

    report = json.loads(run_fieldmesh("sim", path, "--json").stdout)

    (rotation,) = report["rotations"]
    if is_answered:
        assert rotation["adoption_s"]["max"] < rotation["lockout_s"] < 5
    else:
        assert rotation["lockout_s"] == pytest.approx(report["end_s"] - 100, abs=0.001)
        assert rotation["has_lockout_answer"] is False


def test_history_does_not_delay_the_answer(run_fieldmesh, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(f"history = {{ revoked_count = 100, duty_key_limit = 1 }}{SCENARIO}")

    (rotation,) = json.loads(run_fieldmesh("sim", path, "--json").stdout)["rotations"]

    assert rotation["adoption_s"]["max"] < rotation["lockout_s"] < 5
    assert rotation["has_lockout_answer"] is True


def test_summaries_cross_a_long_strip_faster_than_its_relays_sleep(run_fieldmesh, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(STRIP_SCENARIO)

    report = json.loads(run_fieldmesh("sim", path, "--json").stdout)

    delays_s = [entry["lockout_s"] - entry["adoption_s"]["max"] for entry in report["rotations"]]
    assert min(delays_s) < 1.65


def test_strip_of_many_pumps_answers_after_a_power_cut(run_fieldmesh, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(STRIP_OF_PUMPS_SCENARIO)

    (rotation,) = json.loads(run_fieldmesh("sim", path, "--json", timeout=300).stdout)["rotations"]

    assert rotation["adopted_count"] == rotation["eligible_count"]
    assert rotation["has_lockout_answer"] is True
