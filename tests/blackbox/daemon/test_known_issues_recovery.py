"""Issues of the recovery from a fault. Each test states the behaviour that the system lacks."""

from daemon.test_known_issues_routing import check_violations, run_simulation, write_scenario
from support.known_issues import KnownIssueError, mark_known_issue

PUMP_IDS = list(range(1, 37))
BLACKOUT_SCENARIO = f"""
warmup_s = 30
duration_s = 1
drain_s = 370
field = {{ node_count = 160, pump_count = {len(PUMP_IDS)}, width_m = 1550, height_m = 1550 }}
radio = {{ profile = "gfsk-1m", loss = 0.1 }}
event = [
  {{ at_s = 1, action = "kill", nodes = {PUMP_IDS} }},
  {{ at_s = 61, action = "restart", nodes = {PUMP_IDS} }},
]
"""
# One pump at 250 kbit/s is offered 2.5 times its capacity.
OVERLOAD_SEED = 21000022
LOCKOUT_LIMIT_S = 120
# Small layouts with an order, and links that stay blocked.
LOST_LINK_SEEDS = (31000228, 31000850)


@mark_known_issue("the searches for close pumps overlap, and keep the route tables full")
def test_frame_rate_returns_after_a_blackout_of_many_pumps(bin_directory, tmp_path):
    path = write_scenario(tmp_path, BLACKOUT_SCENARIO)
    for seed in (5, 11, 1, 2, 3):
        report = run_simulation(bin_directory, path, "--seed", seed)
        check_violations(report, "frame_rate", "lockout_deadline", "traffic_flows")


@mark_known_issue("a lost confirmation is repeated only by a reading, which waits in the backlog")
def test_overloaded_pump_gives_its_lockout_answer_in_time(bin_directory, tmp_path):
    def check_last_rotation(report):
        rotations = [entry for entry in report["rotations"] if entry["trigger"] == "rotate"]
        if rotations[-1]["lockout_s"] > LOCKOUT_LIMIT_S:
            raise KnownIssueError(rotations[-1]["lockout_s"])

    output = tmp_path / "output"
    check_last_rotation(
        run_simulation(bin_directory, "--random", OVERLOAD_SEED, "--output", output))
    for seed in range(1, 11):
        check_last_rotation(run_simulation(bin_directory, output / "scenario.toml", "--seed", seed))


@mark_known_issue("the summaries of many pumps wait for the slow channel")
def test_many_pumps_on_the_slow_radio_give_their_lockout_answer_in_time(bin_directory):
    for seed in (31008505, 31001885, 31009555, 31003695):
        report = run_simulation(bin_directory, "--random", seed)
        check_violations(report, "lockout_deadline", "traffic_flows", "frame_rate")


@mark_known_issue("the probes of a lost link search the second control channel every 16 s")
def test_probes_of_a_lost_link_keep_the_frame_rate(bin_directory):
    for seed in LOST_LINK_SEEDS:
        check_violations(run_simulation(bin_directory, "--random", seed), "frame_rate")
