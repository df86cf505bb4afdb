"""Times the station on a pump with a day of readings. It needs 7 GB in $TMPDIR.

Run it with: python3 -m pytest -s tests/blackbox/benchmarks/benchmark_station.py
"""

import json
import shutil
import statistics
import subprocess
import time
from contextlib import closing, contextmanager
from multiprocessing import Event, Process, SimpleQueue

from support.http_requests import read_response, start_post
from support.local_mesh import PUMP, RELAY
from support.mqtt_broker import Broker

READING_COUNT = 9_600_000
CONTROLLER_COUNT = 3333
SITE_COUNT = 40_000
FIRST_ID = 100
READING_INTERVAL_S = 0.009
BROWSER_HEADERS = {"Accept-Encoding": "gzip, deflate, br"}

# The readings cover 2020-01-01. Each controller has a session record and one valve command.
FILL_SCRIPT = f"""
PRAGMA cache_size = -500000; PRAGMA journal_mode = OFF;
WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {READING_COUNT})
INSERT INTO inbox SELECT n, {FIRST_ID} + n * 1009 % {CONTROLLER_COUNT}, random(),
                         n / {CONTROLLER_COUNT}, 0, 1577836800000 + (n - 1) * 9, randomblob(200),
                         NULL FROM series;
INSERT INTO inbox_minutes SELECT min(cursor), received_at_ms / 60000 * 60000 FROM inbox GROUP BY 2;
INSERT INTO controllers SELECT source, (SELECT state FROM controllers WHERE id = {RELAY})
                        FROM inbox WHERE cursor <= {CONTROLLER_COUNT};
INSERT INTO commands SELECT NULL, id, stream, sequence, kind, payload, created_at_ms, state,
                            valve_outcome, updated_at_ms, NULL
                     FROM commands, (SELECT id FROM controllers WHERE id != {RELAY});
"""


def fill_pump(mesh, station):
    pump = mesh.connect_client(PUMP)
    pump.await_message(pump.call_method("valve_close", controller=RELAY)["message_id"], RELAY)
    station.deliver_readings(b"first")
    mesh.stop_node(PUMP)
    station.execute_sql("station.db", "DELETE FROM inbox; DELETE FROM inbox_minutes;" + FILL_SCRIPT)
    mesh.start_nodes(PUMP)
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": FIRST_ID + index, "role": "controller", "site": f"Long Acre {index}"}
        | {"x_m": index / 7, "y_m": index / 3, "latitude": 52.630112, "longitude": -2.180234}
        | {"pump_id": PUMP if index < CONTROLLER_COUNT else 50}
        for index in range(SITE_COUNT)
    ]
    station.site_list_path.write_text(json.dumps(document))


def send_readings(sender):
    while True:
        sender.write_request("send", payload="ab" * 200)
        sender.read_object()
        time.sleep(READING_INTERVAL_S - time.monotonic() % READING_INTERVAL_S)


def probe_event_loop(pump, stop_event, results):
    """The node answers `status` on its radio thread, so the latency bounds that thread's stalls."""
    latencies = []
    while not latencies or not stop_event.wait(0.002):
        start_time = time.monotonic()
        pump.call_method("status")
        latencies.append((time.monotonic() - start_time) * 1000)
    results.put((sorted(latencies)[len(latencies) * 99 // 100], max(latencies)))


@contextmanager
def measure_phase(mesh, name):
    pump, stop_event, results = mesh.connect_client(PUMP), Event(), SimpleQueue()
    Process(target=probe_event_loop, args=(pump, stop_event, results), daemon=True).start()
    start_time = time.monotonic()
    yield
    duration_s = time.monotonic() - start_time
    time.sleep(1)  # Includes the checkpoint that may follow.
    stop_event.set()
    p99_ms, max_ms = results.get()
    print(f"{name:<20}{duration_s:8.2f} s   node latency p99 {p99_ms:.1f} ms, max {max_ms:.1f} ms")


def time_request(station, path, body=None):
    headers = BROWSER_HEADERS | {"Authorization": f"Bearer {station.token}"}
    durations_ms = []
    for _ in range(5):
        start_time = time.monotonic()
        status, content = station.send_request(path, body and json.dumps(body).encode(), headers)
        durations_ms.append((time.monotonic() - start_time) * 1000)
        assert status == 200, content
    median_ms, max_ms = statistics.median(durations_ms), max(durations_ms)
    print(f"{path:<56}{len(content):9} bytes, median {median_ms:6.1f} ms, max {max_ms:6.1f} ms")


def time_requests(mesh, station):
    for path in (
        *("status", "controllers", "map.geojson", "rotation", "controllers/100/valve"),
        *("readings?order=newest", "readings?limit=10000", "readings?from=2020-01-01T12:00Z"),
        *("readings?site=100&order=newest", "readings?site=101&limit=10000", "readings?site=3"),
        "readings.csv?site=102",
    ):
        time_request(station, f"/api/v1/{path}")
    time_request(station, "/metrics")
    time_request(station, "/leaflet/leaflet.js")
    time_request(station, f"/api/v1/controllers/{RELAY}/valve", {"action": "close"})
    time_request(station, "/api/v1/orders", {"order": (mesh.network / "rotate.order").read_text()})


def test_day_of_readings(local_mesh, station, tmp_path):
    fill_pump(local_mesh, station)
    sender = Process(target=send_readings, args=(local_mesh.connect_client(RELAY),), daemon=True)
    sender.start()
    with measure_phase(local_mesh, "no station"):
        time.sleep(10)
    with measure_phase(local_mesh, "start"):
        station.start_server()
    with measure_phase(local_mesh, "requests"):
        time_requests(local_mesh, station)
    with measure_phase(local_mesh, "HTTP export"), closing(station.create_connection()) as client:
        client.request("GET", "/api/v1/readings.csv?to=2020-01-02", headers=BROWSER_HEADERS)
        response = client.getresponse()
        chunks = iter(lambda: response.read(1 << 20), b"")
        assert sum(chunk.count(b"\n") for chunk in chunks) == READING_COUNT + 1
    with measure_phase(local_mesh, "export"):
        subprocess.run(station.get_command("export"), stdout=subprocess.DEVNULL, check=True)
    with measure_phase(local_mesh, "backup"):
        subprocess.run(station.get_command("backup", local_mesh.directory / "backup"), check=True)
    shutil.rmtree(local_mesh.directory / "backup")

    station.stop_server()
    broker = Broker(station, tmp_path)
    broker.client.unsubscribe("application/+/device/+/event/+")
    with measure_phase(local_mesh, "publish 200,000"):
        broker.start_bridge()
        while station.get_json("status")["mqtt"]["published_cursor"] < 200_000:
            time.sleep(0.1)
    station.stop_server()
    broker.client.loop_stop()
    with measure_phase(local_mesh, "prune 400,000"):
        options = ("--before=2020-01-01T01:00Z", "--yes", "--include-unpublished")
        subprocess.run(station.get_command("prune", *options), check=True)
    sender.kill()


def test_close_of_all_valves(local_mesh, station):
    valve_count = 7000
    station.deliver_readings(b"first")
    local_mesh.stop_node(PUMP)
    station.execute_sql(
        "station.db",
        f"""WITH RECURSIVE series(n) AS
              (SELECT {FIRST_ID} UNION ALL SELECT n + 1 FROM series LIMIT {valve_count})
            INSERT INTO controllers SELECT n, (SELECT state FROM controllers) FROM series""",
    )
    local_mesh.start_nodes(PUMP)
    station.start_server()
    for index in range(5):
        start_time = time.monotonic()
        group = start_post(station, "valves", action="close", all=True, id=f"all-{index}")
        time.sleep(0.1)
        station.post_json(f"controllers/{RELAY}/valve", action="close")
        single_s = time.monotonic() - start_time - 0.1
        assert read_response(group)["counts"]["queued"] > valve_count
        print(f"all: {time.monotonic() - start_time:.2f} s; one meanwhile: {single_s:.3f} s")
