"""A long line fetches a full order log within the 60 s of an adoption."""

import json

from daemon.test_known_issues_routing import run_simulation, write_scenario

NODE_COUNT = 250
SPACING_M = 80


def format_line_with_empty_disks(node_count: int = NODE_COUNT, spacing_m: int = SPACING_M) -> str:
    """Only nodes 1 and 2 hold a full order log when the partition heals."""
    nodes: list[list[object]] = [[1, "pump", 0, 0]]
    nodes += [[index + 1, "controller", index * spacing_m, 0] for index in range(1, node_count)]
    return f"""
warmup_s = 10
duration_s = 20
drain_s = 60
radio = {{ profile = "oqpsk-250k", loss = 0.05 }}
traffic = {{ reading_interval_s = 0, commands_per_s = 0 }}
history = {{ revoked_count = 65536 }}
field.nodes = {json.dumps(nodes)}
event = [
  {{ at_s = 0, action = "partition", nodes = [1, 2] }},
  {{ at_s = 0, action = "restart", nodes = {list(range(3, node_count + 1))}, disk = "empty" }},
  {{ at_s = 2, action = "rotate", via = [1] }},
  {{ at_s = 15, action = "heal" }},
]
"""


def test_line_without_a_full_order_log_adopts_in_time(bin_directory, tmp_path):
    path = write_scenario(tmp_path, format_line_with_empty_disks())
    for seed in range(1, 7):
        report = run_simulation(bin_directory, path, "--seed", seed)
        assert report["violation_counts"] == {}, f"seed {seed}"
