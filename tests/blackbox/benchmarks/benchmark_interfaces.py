"""Times every interface on a large, old farm, and on a tenth of its devices and of its history.

Run it with: python3 -m pytest -s tests/blackbox/benchmarks/benchmark_interfaces.py
It needs 8 GB in $TMPDIR. docs/benchmarks.md describes the farm and the table.
"""

import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from datetime import datetime, timezone
from pathlib import Path

from support.browser import Browser
from support.local_mesh import PUMP, RELAY, ROSTER, SCENARIO, LocalMesh, wait_until
from support.local_station import LocalStation
from support.mqtt_broker import DEVICE_TOPIC, Broker

PUMP_COUNT = 12
FIRST_ID = 100
BLOCK_SIZE = 24
READINGS_PER_DAY = 4
DAY_MS = 86_400_000
ENVIRONMENT = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}


@dataclass
class Farm:
    device_count: int
    day_count: int
    # The median seconds and the output bytes, by operation.
    results: dict[str, tuple[float, int]] = field(default_factory=dict)

    @property
    def controller_count(self):
        """Those of PUMP."""
        return self.device_count // PUMP_COUNT

    def time_operation(self, name, operation, repeat_count=3):
        """`operation` returns the size of its output."""
        durations = []
        for _ in range(repeat_count):
            start_time = time.monotonic()
            size = operation()
            durations.append(time.monotonic() - start_time)
        self.results[name] = statistics.median(durations), size


def run_program(mesh, *arguments, program="fieldmesh"):
    """Returns the size of the standard output. Exit code 1 is a negative answer."""
    command = [mesh.bin_directory / program, *map(str, arguments)]
    options = {"cwd": mesh.network, "env": ENVIRONMENT, "stdin": subprocess.DEVNULL}
    with tempfile.TemporaryFile() as errors, subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=errors, **options
    ) as process:
        size = sum(map(len, iter(lambda: process.stdout.read(1 << 20), b"")))
        errors.seek(0)
        assert process.wait() == 0 or (process.returncode == 1 and size), (command, errors.read())
    return size


def write_roster(farm, path):
    pump_ids = [PUMP, *range(11, 10 + PUMP_COUNT)]
    rows = ["id,role,site,block,x_m,y_m,pump_id", f"{RELAY},controller,Gate,,180,0,{PUMP}"]
    rows += [f"{pump_id},pump,Pump {pump_id},,{index * 2000},0,"
             for index, pump_id in enumerate(pump_ids)]
    for index in range(farm.device_count):
        pump_index, offset = divmod(index, farm.controller_count)
        pump_index %= PUMP_COUNT
        rows.append(
            f"{FIRST_ID + index},controller,Plot {index},Block {index // BLOCK_SIZE},"
            f"{pump_index * 2000 + offset % 16 * 120},{offset // 16 * 120},{pump_ids[pump_index]}"
        )
    path.write_text("\n".join(rows) + "\n")


def time_authority(farm, mesh):
    """Revokes 1% of the devices a year, in monthly orders. Returns the orders."""
    def time_command(name, *arguments, repeat_count=1):
        farm.time_operation(name, lambda: run_program(mesh, *arguments), repeat_count)

    write_roster(farm, mesh.network / "farm.csv")
    run_program(mesh, "authority", "init")
    time_command("provision", "provision", "farm.csv")
    revoked_ids = iter(range(FIRST_ID + farm.device_count - 1, FIRST_ID, -1))
    orders = [f"{month}.order" for month in range(farm.day_count // 30)]
    for order in orders:
        ids = [next(revoked_ids) for _ in range(farm.device_count // 1200)]
        time_command("revoke", "revoke", *ids, "--yes", "--output", order)
    time_command("provision again", "provision", "farm.csv")
    time_command("authority status", "authority", "status", repeat_count=3)
    time_command("authority backup", "authority", "backup", "authority.backup")
    shutil.copy(mesh.network / "identities/sites.json", mesh.network / "sites.json")
    time_command("rotate --cumulative", "rotate", "--cumulative", "--yes", "--output", "all.order")
    time_command("move", "move", "Plot 9", "--to", 11, "--yes", "--output", "move.order")
    time_command("replace", "replace", "Plot 7", "--with", 900_000, "--yes")
    return orders


def fill_database(farm, station):
    """Each controller has had one command a day, and one restart a month."""
    count, reading_count = farm.controller_count, farm.day_count * READINGS_PER_DAY
    start_ms = int(time.time() * 1000) - farm.day_count * DAY_MS
    interval_ms, stream_length = DAY_MS // READINGS_PER_DAY, 30 * READINGS_PER_DAY
    station.execute_sql(
        "station.db",
        f"""PRAGMA cache_size = -500000; PRAGMA synchronous = OFF;
        DELETE FROM inbox; DELETE FROM inbox_minutes; DELETE FROM ranges; DELETE FROM cursor_ranges;
        CREATE TEMP TABLE numbers AS WITH RECURSIVE series(n) AS
          (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT {count * reading_count})
          SELECT n, {FIRST_ID} + n % {count} AS id, n / {count} AS sequence,
                 {start_ms} + n * {interval_ms} / {count} AS time_ms FROM series;
        INSERT INTO inbox SELECT n + 1, id, (1 + sequence / {stream_length}) << 12, sequence, 0,
                                 time_ms, randomblob(200), time_ms FROM numbers;
        INSERT INTO inbox_minutes SELECT min(n) + 1, time_ms / 60000 * 60000
                                  FROM numbers GROUP BY 2;
        INSERT INTO ranges SELECT id, (1 + sequence / {stream_length}) << 12, sequence,
                                  min(sequence + {stream_length}, {reading_count}), 0, 0, time_ms,
                                  time_ms + {(stream_length - 1) * interval_ms}, 0, NULL, NULL, NULL
                           FROM numbers WHERE sequence % {stream_length} = 0;
        INSERT INTO controllers SELECT id, (SELECT state FROM controllers)
                                FROM numbers LIMIT {count};
        INSERT INTO commands SELECT NULL, id, 1, numbers.sequence, kind, payload, time_ms, state,
                                    valve_outcome, time_ms, CAST(n AS BLOB)
                             FROM numbers CROSS JOIN (SELECT * FROM commands LIMIT 1)
                             WHERE numbers.sequence % {READINGS_PER_DAY} = 0;""",
    )


def start_pump(mesh):
    mesh.start_nodes(PUMP)
    with closing(mesh.connect_client(PUMP)) as client:
        client.call_method("confirm_restore")
    return 0


def format_time(days_ago):
    return datetime.fromtimestamp(time.time() - days_ago * 86400, timezone.utc).strftime("%FT%TZ")


def time_command_line(farm, mesh, station):
    for command in (
        "status", "orders", "inbox --last=100", "inbox --limit=100", f"valve status {FIRST_ID}",
        "valve status --block=Block_3", "valve status --all", f"valve close {RELAY} --wait",
        "valve close Gate --wait", "valve close --block=Block_3", "valve close --all",
    ):
        arguments = [word.replace("_", " ") for word in command.split()]
        arguments += ["--socket", station.directory]
        farm.time_operation(command, lambda: run_program(mesh, *arguments))
    for name, *options in (
        ("export of a day", "export", "--from", format_time(9), "--to", format_time(8)),
        ("export of a site", "export", "--site", "Plot 5"),
        ("export", "export"),
        ("coverage", "coverage"),
        ("coverage of a site", "coverage", "--site", "Plot 5"),
        ("coverage of a day", "coverage", "--from", format_time(9), "--to", format_time(8)),
    ):
        options += ["--data-directory", station.directory]
        farm.time_operation(
            name, lambda: run_program(mesh, *options, program="fieldmesh-station"), 1
        )


def time_http(farm, station):
    def send_request(path, body):
        headers = {"Authorization": f"Bearer {station.token}"}
        status, content = station.send_request(path, body and json.dumps(body).encode(), headers)
        assert status == 200, (path, content)
        return len(content)

    for path, body in (
        *((path, None) for path in (
            "status", "controllers", "map.geojson", "rotation", "lockout", "valves?block=Block+3",
            "valves", f"controllers/{FIRST_ID}/valve", "readings?order=newest",
            f"readings?site={FIRST_ID}&order=newest", "readings?site=Plot+5&from=DAY",
            "readings?from=DAY", "coverage", "coverage?site=Plot+5", "coverage?state=missing",
            "gaps", "recovery",
        )),
        (f"controllers/{RELAY}/valve", {"action": "close"}),
        ("valves", {"action": "close", "block": "Block 3"}),
        ("valves", {"action": "close", "all": True}),
    ):
        name = f"POST {path} {list(body)[-1]}" if body else f"GET {path}"
        url = "/api/v1/" + path.replace("DAY", format_time(9))
        farm.time_operation(name, lambda: send_request(url, body), 5)
    farm.time_operation("GET /metrics", lambda: send_request("/metrics", None), 5)


def time_console(farm, station):
    with closing(Browser()) as browser:
        def load_page():
            browser.driver.get("about:blank")
            browser.driver.get(station.url)
            browser.wait_for_text("#pump-summary", "updated")
            browser.find_element("#rows [data-key]")
            return 0

        farm.time_operation("console", load_page)


def time_mqtt(farm, station):
    broker = Broker(station, station.mesh.directory)
    broker.client.unsubscribe("application/+/device/+/event/+")
    broker.client.subscribe("application/+/device/+/event/response", 1)

    def publish_backlog():
        broker.start_bridge()
        wait_until(lambda: station.get_json("status")["mqtt"]["published_cursor"] >= 50_000)
        return 0

    def send_close():
        token = (station.directory / "mqtt.token").read_text().strip()
        command = json.dumps({"token": token, "action": "close"})
        broker.client.publish(f"{DEVICE_TOPIC}/command/valve", command, qos=1)
        return len(broker.queues["response"].get(timeout=60).payload)

    farm.time_operation("MQTT, 50,000 readings", publish_backlog, 1)
    farm.time_operation("MQTT close", send_close, 5)
    station.stop_server()
    broker.client.loop_stop()


def time_farm(farm, bin_directory):
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        (directory / "roster.csv").write_text(ROSTER)
        (directory / "scenario.toml").write_text(SCENARIO)
        mesh = LocalMesh(bin_directory, directory, directory, resources)
        orders = time_authority(farm, mesh)
        mesh.start_nodes(PUMP, RELAY)
        site_list = (directory / "sites.json").read_bytes()
        station = LocalStation(mesh)
        for path in (station.site_list_path, station.directory / "sites.json"):
            path.write_bytes(site_list)
        for order in orders:
            farm.time_operation(
                "submit", lambda: run_program(mesh, "submit", order, "-s", station.directory), 1
            )
        station.deliver_readings(b"first")
        run_program(mesh, "valve", "close", RELAY, "--wait", "-s", station.directory)
        mesh.stop_node(PUMP)
        fill_database(farm, station)
        os.sync()
        farm.time_operation("fieldmeshd starts", lambda: start_pump(mesh), 1)
        station.deliver_readings(b"second")
        time_command_line(farm, mesh, station)
        farm.time_operation("station starts", lambda: station.start_server() or 0, 1)
        time_http(farm, station)
        time_console(farm, station)
        station.stop_server()
        time_mqtt(farm, station)


def test_every_interface(bin_directory):
    farms = Farm(40_000, 730), Farm(4000, 730), Farm(40_000, 73)
    for farm in reversed(farms):
        time_farm(farm, bin_directory)
    print(f"\n{'':<44}{'seconds':>9}{'bytes':>12}   time and output against: devices   history")
    for name, (duration_s, size) in farms[0].results.items():
        ratios = "".join(
            f"{duration_s / other_s:7.1f}{size / max(other_size, 1):6.1f}   "
            for other_s, other_size in (farm.results[name] for farm in farms[1:])
        )
        print(f"{name:<44}{duration_s:9.3f}{size:12}{ratios:>44}")
