"""Issues of a long catch-up. Each test states the behaviour that the system lacks."""

from daemon.test_known_issues_routing import check_violations, run_simulation, write_scenario
from daemon.test_long_catch_up import format_line_with_empty_disks
from support.known_issues import mark_known_issue


@mark_known_issue("a stream takes at least 0.15 s for each hop, and longer on a weak link")
def test_chain_of_weak_links_without_a_full_order_log_adopts_in_time(bin_directory, tmp_path):
    path = write_scenario(tmp_path, format_line_with_empty_disks(node_count=250, spacing_m=150))
    for seed in range(1, 4):
        report = run_simulation(bin_directory, path, "--seed", seed)
        check_violations(report, "adoption_deadline", "key_agreement")
