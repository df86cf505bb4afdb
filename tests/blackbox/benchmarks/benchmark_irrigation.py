"""Runs a program on three pumps under kills, and times the latest values and a chart.

Run it with: python3 -m pytest -s tests/blackbox/benchmarks/benchmark_irrigation.py
It takes about 10 minutes, and needs 4 GB in $TMPDIR.
"""

import json
import os
import statistics
import time
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from support.browser import Browser
from support.console_page import open_console
from support.local_mesh import PUMP, RELAY, SCENARIO, LocalMesh, wait_until
from support.local_station import LocalStation
from support.program_support import ValveLogs, list_results, make_definition, read_irrigation_export

PUMP_IDS = (1, 2, 3)
BLOCKS = ("North", "Middle", "South")
MAX_OPEN_COUNT = 8
STEP_S = 45

CONTROLLER_COUNT = 3333
FIRST_ID = 100
HOUR_MS = 3_600_000


def list_controllers(pump_id):
    return [100 * pump_id + index for index in range(40)]


def write_roster(path):
    """Each pump has a field of 8 columns, of which the last is three hops away."""
    rows = ["id,role,x_m,y_m,pump_id,block"]
    for pump_id in PUMP_IDS:
        rows.append(f"{pump_id},pump,0,{pump_id * 400 + 160},,")
        for index, node_id in enumerate(list_controllers(pump_id)):
            x_m, y_m = 80 + index // 5 * 80, pump_id * 400 + index % 5 * 80
            rows.append(f"{node_id},controller,{x_m},{y_m},{pump_id},{BLOCKS[index % 3]}")
    path.write_text("\n".join(rows) + "\n")


@pytest.fixture
def farm_logs(bin_directory, run_fieldmesh, tmp_path):
    write_roster(tmp_path / "roster.csv")
    (tmp_path / "scenario.toml").write_text(SCENARIO.replace("loss = 0.0", "loss = 0.1"))
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in ("authority init", "provision roster.csv --output identities"):
        run_fieldmesh(*command.split(), cwd=tmp_path, env=environment)
    with ExitStack() as resources:
        directory = Path(resources.enter_context(TemporaryDirectory()))
        yield ValveLogs(LocalMesh(bin_directory, tmp_path, directory, resources))


def find_busiest_relay(station):
    table = station.get_json("controllers")
    reports = [row[table["columns"].index("diagnostics")] for row in table["rows"]]
    next_hops = [report["next_hop"] for report in reports if report and report["next_hop"]]
    return statistics.mode(node_id for node_id in next_hops if node_id not in PUMP_IDS)


def test_program_keeps_its_invariants_under_kills(farm_logs):
    logs, stations = farm_logs, {}
    logs.start_nodes(*PUMP_IDS, max_open=MAX_OPEN_COUNT)
    for pump_id in PUMP_IDS:
        logs.start_nodes(*list_controllers(pump_id))
        stations[pump_id] = LocalStation(logs.mesh)
        stations[pump_id].directory = logs.mesh.get_data_directory(pump_id)
        stations[pump_id].start_server()
    for station in stations.values():
        wait_until(lambda: station.get_json("valves")["counts"].get("closed") == 40, 300)
    definition = make_definition(*[(block, STEP_S) for block in BLOCKS], delay_s=5)
    for station in stations.values():
        run = station.post_json("programs", **definition)["next_run"]

    def restart_node(node_id, offset_s, outage_s, **options):
        time.sleep(max(0, run["start_us"] / 1e6 + offset_s - time.time()))
        print(f"killing {node_id}; its valve is {'open' if logs.is_open(node_id) else 'closed'}")
        logs.kill_node(node_id)
        time.sleep(outage_s)
        logs.start_nodes(node_id, **options)

    restart_node(100, offset_s=12, outage_s=3)
    restart_node(find_busiest_relay(stations[2]), offset_s=STEP_S - 1, outage_s=20)
    restart_node(3, offset_s=2 * STEP_S + 0.7, outage_s=5, max_open=MAX_OPEN_COUNT)

    for pump_id, station in stations.items():
        wait_until(lambda: station.get_json("programs/runs")["runs"][0]["state"] != "running", 400)
        [run] = station.get_json("programs/runs")["runs"]
        node_ids = list_controllers(pump_id)
        peak_count = logs.count_peak_openings(node_ids)
        rows = read_irrigation_export(station)
        print(f"pump {pump_id}: {run['counts']}, at most {peak_count} open, {len(rows)} rows")
        logs.check_timetable(run)
        assert peak_count <= MAX_OPEN_COUNT
        logs.check_export(rows, node_ids)
        assert {result for _, result in list_results(run)} <= {"watered", "partial"}


def fill_year(station):
    """Each controller has a reading every 6 hours, and in the last week every 10 minutes. RELAY
    has one every 30 s in that week. Each reading of RELAY is on a page of its own."""
    end_ms = int(time.time()) * 1000
    week_ms = end_ms - 7 * 24 * HOUR_MS
    script = "PRAGMA cache_size = -500000; PRAGMA synchronous = OFF; DELETE FROM cursor_ranges;"
    for first_ms, last_ms, interval_ms in (
        (end_ms - 365 * 24 * HOUR_MS, week_ms, 6 * HOUR_MS), (week_ms, end_ms, 600_000)
    ):
        count = (last_ms - first_ms) // interval_ms * CONTROLLER_COUNT
        script += f"""
            WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT {count})
            INSERT INTO inbox (source, stream, sequence, kind, received_at_ms, payload)
            SELECT iif(n % 167 = 0, {RELAY}, {FIRST_ID} + n % {CONTROLLER_COUNT}), 1, n, 0,
                   {first_ms} + n * {interval_ms} / {CONTROLLER_COUNT}, randomblob(200) FROM series;
        """
    station.mesh.stop_node(PUMP)
    station.execute_sql("station.db", script + """
        INSERT INTO inbox_minutes
        SELECT min(cursor), received_at_ms / 60000 * 60000 FROM inbox GROUP BY 2;""")
    station.mesh.start_nodes(PUMP)
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": FIRST_ID + index, "role": "controller", "site": f"Acre {index}", "pump_id": PUMP}
        for index in range(CONTROLLER_COUNT)
    ]
    station.site_list_path.write_text(json.dumps(document))
    fields = [{"name": f"depth {index}", "offset": 2 * index, "type": "u16be", "scale": 0.1}
              for index in range(4)]
    (station.directory / "codecs.json").write_text(json.dumps({"codecs": [{"fields": fields}]}))


def evict_database(station):
    os.sync()
    with (station.directory / "station.db").open() as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_milliseconds(action):
    start_time = time.monotonic()
    action()
    return (time.monotonic() - start_time) * 1000


MEASURE_CLICK = """
const [button, selector, expected, done] = arguments;
const startMs = performance.now();
const target = document.querySelector(selector);
target.textContent = "";
new MutationObserver((_, observer) => {
  if (!target.textContent.includes(expected)) return;
  observer.disconnect();
  requestAnimationFrame(() => done(performance.now() - startMs));
}).observe(target, { childList: true });
document.querySelector(button).click();"""


def test_latest_values_and_chart_on_a_year_of_readings(station):
    fill_year(station)
    with closing(Browser()) as browser:
        open_console(browser, station)
        assert len(station.get_json("latest")["readings"]) == CONTROLLER_COUNT + 1
        assert len(station.get_json(f"series?site={RELAY}")["series"][0]["points"]) > 990
        for path in ("latest", f"series?site={RELAY}", f"series?site={RELAY}&from=2020-01-01"):
            evict_database(station)
            cold_ms, *warm_ms = (
                measure_milliseconds(lambda: station.send_request(f"/api/v1/{path}"))
                for _ in range(6))
            print(f"{path}: cold {cold_ms:.0f} ms, median {statistics.median(warm_ms):.0f} ms, "
                  f"max {max(warm_ms):.0f} ms")
        for name, *arguments in (
            ("values", "#show-values-dialog", "#values-count", "3,334"),
            ("chart", f'#values [data-key="{RELAY}"]', "#chart-summary", "samples"),
        ):
            durations_ms = []
            for _ in range(5):
                durations_ms.append(browser.driver.execute_async_script(MEASURE_CLICK, *arguments))
                browser.click_element(f"#hide-{name}-dialog")
            print(f"console {name}: median {statistics.median(durations_ms):.0f} ms, "
                  f"max {max(durations_ms):.0f} ms")
