"""Issues of links and routes. Each marked test states the behaviour that the system lacks.

Most depend on timing, so they run several seeds and stop at the first that shows the issue.
"""

import json
import math
import subprocess
from pathlib import Path

from conftest import REPOSITORY_ROOT
from support.known_issues import KnownIssueError, mark_known_issue

# Node 4 keeps its route to the dead pump 2 through node 3, whose restart it does not hear. Node 3
# then selects node 5, a child of node 4. Pump 1 is out of range, so no packet uses a route.
LOOP_SCENARIO = """
warmup_s = 60
duration_s = 120
traffic = { reading_interval_s = 0, commands_per_s = 0 }
field.nodes = [
  [1, "pump", 9000, 0],
  [2, "pump", 0, 0],
  [3, "controller", 150, 0, 1],
  [4, "controller", 300, 40, 1],
  [5, "controller", 300, -40, 1],
]
event = [
  { at_s = -60, action = "block_links", nodes = [5], to = [2, 3] },
  { at_s = -60, action = "block_links", nodes = [2, 3], to = [5] },
  { at_s = -60, action = "block_links", nodes = [2], to = [4] },
  { at_s = 10, action = "heal" },
  { at_s = 10, action = "block_links", nodes = [3], to = [4] },
  { at_s = 10, action = "kill", nodes = [2] },
  { at_s = 10, action = "restart", nodes = [3] },
]
"""
JAMMED_LOOP_SCENARIO = 'radio.profile = "oqpsk-250k"' + LOOP_SCENARIO.removesuffix("]\n") + (
    '  { at_s = 12, action = "interfere", rect = [280, 20, 320, 60], channels = [0, 1, 2, 3],'
    " snr_db = 40, duty = 0.6, burst_ms = 0.2 },\n]\n")
LONG_LOOP_SCENARIO = """
warmup_s = 240
duration_s = 120
traffic = { reading_interval_s = 0, commands_per_s = 0 }
field.nodes = [
  [1, "pump", 9000, 0],
  [2, "pump", 0, 0],
  [3, "controller", 200, 0, 1],
  [4, "controller", 300, 173, 1],
  [5, "controller", 500, 173, 1],
  [6, "controller", 600, 0, 1],
  [7, "controller", 500, -173, 1],
  [8, "controller", 300, -173, 1],
]
event = [
  { at_s = -240, action = "block_links", nodes = [8], to = [2, 3, 4] },
  { at_s = -240, action = "block_links", nodes = [2, 3, 4], to = [8] },
  { at_s = 10, action = "heal" },
  { at_s = 10, action = "block_links", nodes = [3], to = [4] },
  { at_s = 10, action = "kill", nodes = [2] },
  { at_s = 10, action = "restart", nodes = [3] },
]
"""
SINKHOLE_SCENARIO = """
warmup_s = 60
duration_s = 100
drain_s = 60
field = { node_count = 60, width_m = 900, height_m = 900 }
traffic = { reading_interval_s = 10 }
event = [
  { at_s = 0, action = "steal", nodes = { near = [150, 150], count = 1 }, attacks = ["sinkhole"] },
]
"""
SHORT_BURSTS_SCENARIO = """
warmup_s = 30
duration_s = 90
drain_s = 120
field = { node_count = 50, width_m = 1500, height_m = 450 }
radio = { profile = "oqpsk-250k", power = "always_on" }
traffic = { commands_per_s = 0.1 }
[[event]]
at_s = 1
action = "interfere"
rect = [0, 0, 1500, 450]
channels = [0, 1, 2, 3]
snr_db = 20
duty = 0.6
burst_ms = 0.2
"""
# Weak interference hides the link between the two pumps' nodes from the cold start.
HIDDEN_LINK_SCENARIO = """
warmup_s = 60
duration_s = 80
drain_s = 1
traffic = { reading_interval_s = 0, commands_per_s = 0 }
field.nodes = [
  [1, "pump", -80, 0], [3, "controller", 0, 0, 1],
  [5, "controller", -80, 9, 1], [7, "controller", -80, 18, 1],
  [2, "pump", 280, 0], [4, "controller", 200, 0, 2],
]
event = [
  { at_s = -60, action = "interfere", rect = [-99, -99, 299, 99], channels = [0], snr_db = 7 },
  { at_s = 5, action = "rotate", via = [1] },
]
"""
# Strips of 440 nodes on oqpsk-250k at 20% loss.
STRIP_SEEDS = [1200380, 1202376, 1218963, 1210657]
# Yards on oqpsk-250k with several revoked thieves.
THIEVES_SEEDS = [763178, 769577]


def format_overloaded_yard() -> str:
    """120 controllers overload their pump. 12 more have only weak links that are mostly down."""
    edge_ids = list(range(200, 212))
    nodes: list[list[object]] = [[1, "pump", 0, 0]]
    nodes += [[2 + index, "controller", index % 11 * 5 - 25, index // 11 * 5 - 25]
              for index in range(120)]
    for index, node_id in enumerate(edge_ids):
        angle = math.tau * index / len(edge_ids)
        nodes.append([node_id, "controller", round(340 * math.cos(angle)),
                      round(340 * math.sin(angle))])
    return f"""
warmup_s = 60
duration_s = 90
drain_s = 1
radio = {{ profile = "oqpsk-250k", loss = 0.1 }}
traffic = {{ reading_interval_s = 1 }}
field.nodes = {json.dumps(nodes)}
event = [
  {{ at_s = 0, action = "set_loss", nodes = {edge_ids}, loss = 0.9 }},
  {{ at_s = 19, action = "restart", nodes = {edge_ids} }},
  {{ at_s = 20, action = "rotate", via = [1] }},
]
"""


def run_simulation(bin_directory: Path, *arguments: object) -> dict:
    command = [bin_directory / "fieldmesh", "sim", "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, capture_output=True, text=True, timeout=300).stdout)


def write_scenario(directory: Path, text: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(text)
    return path


def check_violations(report: dict, known_check: str, *consequent_checks: str) -> None:
    assert set(report["violation_counts"]) <= {known_check, *consequent_checks}
    for violation in report["violations"]:
        if violation["check"] == known_check:
            raise KnownIssueError(violation)


@mark_known_issue("an overloaded yard drowns the weak links at its edge")
def test_edge_of_an_overloaded_yard_adopts_in_time(bin_directory: Path, tmp_path: Path) -> None:
    path = write_scenario(tmp_path, format_overloaded_yard())
    for seed in range(1, 25):
        report = run_simulation(bin_directory, path, "--seed", seed)
        check_violations(report, "adoption_deadline", "key_agreement", "eventual_delivery")


@mark_known_issue("a node with a route and over 2 links does not search the second channel")
def test_rotation_crosses_a_link_that_was_never_heard(bin_directory: Path, tmp_path: Path) -> None:
    path = write_scenario(tmp_path, HIDDEN_LINK_SCENARIO)
    for seed in range(1, 41):
        report = run_simulation(bin_directory, path, "--seed", seed)
        check_violations(report, "adoption_deadline", "key_agreement")


@mark_known_issue("the backlog and handshakes of a long lossy strip outlast the deadline")
def test_long_lossy_strips_deliver_on_time(bin_directory: Path) -> None:
    for seed in STRIP_SEEDS:
        check_violations(run_simulation(bin_directory, "--random", seed), "traffic_flows")


def test_loop_on_an_unused_route_ends_within_30_s(bin_directory: Path, tmp_path: Path) -> None:
    path = write_scenario(tmp_path, LOOP_SCENARIO)
    for seed in range(1, 7):
        assert not run_simulation(bin_directory, path, "--seed", seed)["violations"]


def test_loop_on_a_weak_link_ends_within_30_s(bin_directory: Path, tmp_path: Path) -> None:
    scenario = 'radio.profile = "oqpsk-250k"' + LOOP_SCENARIO.replace(" 300,", " 370,")
    path = write_scenario(tmp_path, scenario)
    for seed in range(1, 101):
        assert not run_simulation(bin_directory, path, "--seed", seed)["violations"]


def test_long_loop_in_steady_state_ends_within_30_s(bin_directory: Path, tmp_path: Path) -> None:
    """The cycle is 3, 8, 7, 6, 5, 4. Only node 8 hears the restart."""
    path = write_scenario(tmp_path, LONG_LOOP_SCENARIO)
    for seed in range(1, 21):
        assert not run_simulation(bin_directory, path, "--seed", seed)["violations"]


def test_loop_beside_a_yard_ends_within_30_s(bin_directory: Path, tmp_path: Path) -> None:
    yard = "".join(f'  [{10 + index}, "controller", {520 + index % 10}, {60 + index // 10}, 1],\n'
                   for index in range(80))
    scenario = LOOP_SCENARIO.replace("]\nevent", yard + "]\nevent")
    path = write_scenario(tmp_path, scenario)
    for seed in range(1, 21):
        assert not run_simulation(bin_directory, path, "--seed", seed)["violations"]


def test_loop_under_interference_ends_within_30_s(bin_directory: Path, tmp_path: Path) -> None:
    path = write_scenario(tmp_path, JAMMED_LOOP_SCENARIO)
    for seed in range(1, 61):
        assert not run_simulation(bin_directory, path, "--seed", seed)["violations"]
    for seed in (7003033, 7018947):
        assert not run_simulation(bin_directory, "--random", seed)["violations"]


def test_forged_beacons_cause_no_lasting_loop(bin_directory: Path) -> None:
    for seed in (31011865, 31008574, 31015177):
        assert not run_simulation(bin_directory, "--random", seed)["violations"]


@mark_known_issue("a yard verifies no beacon's rank, and delays the queries after a restart")
def test_loop_in_a_yard_ends_within_30_s(bin_directory: Path) -> None:
    report = run_simulation(bin_directory, "--random", 31014922)
    check_violations(report, "routing_loop", "traffic_flows")


def test_loop_in_a_saturated_yard_ends_within_30_s(bin_directory: Path) -> None:
    assert not run_simulation(bin_directory, "--random", 31002054)["violations"]


@mark_known_issue("thieves in a dense yard can make a message late")
def test_forged_beacons_in_a_yard_delay_no_message(bin_directory: Path) -> None:
    """A loop fails the test."""
    check_violations(run_simulation(bin_directory, "--random", 31017806), "traffic_flows")


@mark_known_issue("a light pump with more than an equal share can still be delayed by an overload")
def test_light_pump_beside_an_overloaded_one_delivers_on_time(bin_directory: Path) -> None:
    report = run_simulation(bin_directory, "--random", 252)
    late_sender_ids = {violation["node"] for violation in report["violations"]}
    assert len(late_sender_ids) <= 1
    for violation in report["violations"]:
        assert float(violation["message"].split()[-2]) <= 120, violation
    check_violations(report, "traffic_flows")


@mark_known_issue("an overloaded cluster with thieves and interference can miss an adoption")
def test_overloaded_field_is_refilled_without_a_loop(bin_directory: Path) -> None:
    """A late refill or a loop fails the test."""
    check_violations(run_simulation(bin_directory, "--random", 7019789), "adoption_deadline")


def test_readings_pass_short_bursts_of_interference(bin_directory: Path, tmp_path: Path) -> None:
    report = run_simulation(bin_directory, write_scenario(tmp_path, SHORT_BURSTS_SCENARIO))
    assert not report["violations"]


@mark_known_issue("the airtime of several revoked thieves adds up to jamming")
def test_revoked_thieves_do_not_delay_a_yard(bin_directory: Path) -> None:
    for seed in THIEVES_SEEDS:
        report = run_simulation(bin_directory, "--random", seed)
        check_violations(report, "traffic_flows", "eventual_delivery")


def test_sinkhole_does_not_stop_honest_traffic(bin_directory: Path, tmp_path: Path) -> None:
    path = write_scenario(tmp_path, SINKHOLE_SCENARIO)
    for seed in range(1, 7):
        report = run_simulation(bin_directory, path, "--seed", seed)
        assert not report["violations"]
        assert report["readings"]["latency_s"]["max"] <= 30


def test_overloaded_pump_is_refilled_before_the_scenario_ends(bin_directory: Path) -> None:
    assert not run_simulation(bin_directory, "--random", 3014296)["violations"]


@mark_known_issue("an overloaded pump's packets fill the queues before its pacing begins")
def test_light_pump_in_an_overloaded_yard_delivers_on_time(bin_directory: Path) -> None:
    for seed in (769577, 3008039, 98):
        report = run_simulation(bin_directory, "--random", seed)
        check_violations(report, "traffic_flows", "lockout_deadline")


@mark_known_issue("each neighbour of a relay that drops only readings needs its own two samples")
def test_insiders_beside_a_pump_delay_no_message(bin_directory: Path) -> None:
    path = REPOSITORY_ROOT / "scenarios/insiders_600.toml"
    for seed in range(1, 21):
        check_violations(run_simulation(bin_directory, path, "--seed", seed), "traffic_flows")
