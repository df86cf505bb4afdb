"""Helpers for the tests of `fieldmesh cluster` and `fieldmesh demo`."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

NODE_COUNT = 8


def write_scenario(directory: Path, *events: str, duration_s: float, drain_s: float = 90) -> Path:
    """Writes a scenario in which all nodes are neighbours. An event is an inline table's body."""
    path = directory / "scenario.toml"
    path.write_text(
        f"""
        warmup_s = 3
        duration_s = {duration_s}
        drain_s = {drain_s}
        event = [{", ".join("{" + event + "}" for event in events)}]
        field = {{ node_count = {NODE_COUNT}, pump_count = 1, width_m = 120, height_m = 120 }}
        traffic = {{ reading_interval_s = 0.5, commands_per_s = 4 }}
        """
    )
    return path


def read_report(directory: Path) -> dict[str, Any]:
    return json.loads((directory / "report.json").read_text())


def find_events(directory: Path, event: str, **fields: object) -> list[dict[str, Any]]:
    """Returns the history's events of one type that have the given field values."""
    expected = {"event": event, **fields}
    entries = map(json.loads, (directory / "history.jsonl").read_text().splitlines())
    return [entry for entry in entries if expected.items() <= entry.items()]


def find_processes(path: Path) -> list[int]:
    """Returns the ids of the processes that have `path` in an argument."""
    process_ids = []
    for command_line in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if bytes(path) in command_line.read_bytes():
                process_ids.append(int(command_line.parent.name))
    return process_ids


@contextmanager
def start_fieldmesh(bin_directory: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `fieldmesh` in the background, and kills it at the end of the block."""
    with subprocess.Popen([bin_directory / "fieldmesh", *map(str, arguments)]) as process:
        try:
            yield process
        finally:
            process.kill()
