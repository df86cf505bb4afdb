"""Defines programs, and reads from the controllers' logs when their valves were open."""

import csv
import io
import re
import time
from datetime import datetime

from support.local_mesh import LocalMesh
from support.local_station import LocalStation

VALVE_LINE = re.compile(r"^\[(.*?)\].* the valve is (open|closed)$", re.MULTILINE)
# The error bound of a send time is a little over a second.
TIME_TOLERANCE_S = 2


class ValveLogs:
    """Runs nodes whose standard error goes to files."""

    def __init__(self, mesh: LocalMesh) -> None:
        self.mesh = mesh
        self.kill_times: dict[int, list[float]] = {}

    def start_nodes(self, *node_ids: int, **options: object) -> None:
        for node_id in node_ids:
            self.kill_times.setdefault(node_id, [])
            with (self.mesh.directory / f"{node_id}.log").open("a") as log:
                command = self.mesh.get_daemon_command(node_id, **options)
                self.mesh.nodes[node_id] = self.mesh.start_process(*command, stderr=log)
        for node_id in node_ids:
            self.mesh.connect_client(node_id).close()

    def kill_node(self, node_id: int) -> None:
        self.mesh.stop_node(node_id)
        self.kill_times[node_id].append(time.time())

    def list_openings(self, node_id: int) -> list[tuple[float, float]]:
        """A valve without power is closed. One that is still open ends at infinity."""
        lines = VALVE_LINE.findall((self.mesh.directory / f"{node_id}.log").read_text())
        changes = [(datetime.fromisoformat(text).timestamp(), state) for text, state in lines]
        changes += [(kill_time, "closed") for kill_time in self.kill_times[node_id]]
        openings, opened_at = [], None
        for change_time, state in sorted(changes):
            if state == "open" and opened_at is None:
                opened_at = change_time
            elif state == "closed" and opened_at is not None:
                openings.append((opened_at, change_time))
                opened_at = None
        return openings + ([] if opened_at is None else [(opened_at, float("inf"))])

    def is_open(self, node_id: int) -> bool:
        return any(end == float("inf") for _, end in self.list_openings(node_id))

    def count_peak_openings(self, node_ids: list[int]) -> int:
        openings = [opening for node_id in node_ids for opening in self.list_openings(node_id)]
        return max(sum(begin <= start < end for begin, end in openings) for start, _ in openings)

    def check_timetable(self, run: dict) -> None:
        """Asserts that each opening of the run's valves lies within a batch of that valve."""
        windows: dict[int, list[tuple[float, float]]] = {}
        for batch in run["batches"]:
            for valve in batch["valves"]:
                window = (batch["start_us"] / 1e6, batch["end_us"] / 1e6)
                windows.setdefault(valve["controller"], []).append(window)
        for node_id, periods in windows.items():
            for begin, end in self.list_openings(node_id):
                assert any(first <= begin and end <= last for first, last in periods), node_id

    def check_export(self, rows: list[dict[str, str]], node_ids: list[int]) -> None:
        """Asserts that `rows` are the openings. A row that is not exact may be longer."""
        for node_id in node_ids:
            openings = self.list_openings(node_id)
            node_rows = [row for row in rows if row["controller"] == str(node_id)]
            assert len(node_rows) == len(openings), (node_id, node_rows, openings)
            for row, (begin, end) in zip(node_rows, openings):
                opened_at, closed_at = (
                    datetime.fromisoformat(row[name]).timestamp()
                    for name in ("opened_at", "closed_at"))
                excess_s = float(row["minutes"]) * 60 - (end - begin)
                assert excess_s > -TIME_TOLERANCE_S, (row, begin, end)
                if row["exact"] == "1":
                    errors = (opened_at - begin, closed_at - end, excess_s)
                    assert max(map(abs, errors)) < TIME_TOLERANCE_S, (row, begin, end)


def read_irrigation_export(station: LocalStation) -> list[dict[str, str]]:
    text = station.run_command("export", "--irrigation", "--sites", station.site_list_path).stdout
    return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))))


def make_definition(*steps: tuple[str, int], delay_s: float = 3, **fields: object) -> dict:
    return {
        "name": "night",
        "start": time.strftime("%H:%M:%S", time.gmtime(time.time() + delay_s)),
        "time_zone": "UTC",
        "steps": [{"block": block, "duration_s": duration_s} for block, duration_s in steps],
    } | fields


def list_results(run: dict) -> list[tuple[int, str]]:
    valves = [valve for batch in run["batches"] for valve in batch["valves"]]
    return [(valve["controller"], valve["result"]) for valve in valves]
