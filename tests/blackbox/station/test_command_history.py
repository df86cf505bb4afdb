"""Old commands neither slow the station nor fill its disk."""

import json
import signal
import sqlite3
import time
from contextlib import closing
from pathlib import Path

from support import mqtt_broker
from support.local_mesh import PUMP, RELAY, wait_until

broker = mqtt_broker.broker
DAY_MS = 86_400_000
START_MS = 1_609_459_200_000  # 2021-01-01
# The columns `state` and `valve_outcome`.
APPLIED, CANCELLED, UNREPORTED = "2, 1", "3, 7", "2, 0"


def insert_closes(station, *batches, first_ms=START_MS, interval_ms=DAY_MS):
    """Each batch is a controller, a number of commands and their outcome."""
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    for controller, count, outcome in batches:
        station.execute_sql(
            "station.db",
            f"""WITH RECURSIVE series(n) AS
                  (SELECT count(*) FROM commands WHERE destination = {controller} AND stream = 1
                   UNION ALL SELECT n + 1 FROM series LIMIT {count})
                INSERT INTO commands
                SELECT NULL, {controller}, 1, n, 1, x'01000000000000000078',
                       {first_ms} + n * {interval_ms}, {outcome}, {first_ms} + n * {interval_ms},
                       CAST('{controller}-' || n AS BLOB) FROM series;""",
        )
    station.mesh.start_nodes(PUMP)


def list_sequences(station, controller):
    with closing(sqlite3.connect(station.directory / "station.db")) as database:
        query = "SELECT sequence FROM commands WHERE destination = ? AND stream = 1 ORDER BY 1"
        return [row[0] for row in database.execute(query, [controller])]


def prune_before(station, date, *options):
    return json.loads(station.run_command("prune", f"--before={date}", "--json", *options).stdout)


def test_status_does_not_read_the_history(station):
    def count_read_bytes():
        return int(Path(f"/proc/{station.process.pid}/io").read_text().split()[1])

    insert_closes(station, (RELAY, 100_000, APPLIED), interval_ms=1000)
    station.start_server()
    initial_count = count_read_bytes()
    station.get_json("status")
    station.send_request("/metrics")
    assert count_read_bytes() - initial_count < 1_000_000


def test_prune_keeps_the_commands_that_still_decide(station):
    insert_closes(
        station, (50, 120, APPLIED), (51, 3, APPLIED), (51, 30, CANCELLED),
        (52, 1, UNREPORTED), (52, 20, APPLIED),
    )
    insert_closes(station, (53, 20, APPLIED), first_ms=0)
    dry_run = prune_before(station, "2021-01-06", "--dry-run")
    assert (dry_run["selected_command_count"], dry_run["deleted_command_count"]) == (5, 0)

    assert prune_before(station, "2022-01-01", "--yes")["deleted_command_count"] == 142
    assert list_sequences(station, 50) == [*range(110, 120)]
    assert list_sequences(station, 51) == [2, *range(23, 33)]
    assert list_sequences(station, 52) == [0, *range(11, 21)]
    assert len(list_sequences(station, 53)) == 20


def test_commands_after_a_recent_one_are_in_doubt(station):
    insert_closes(station, (52, 15, APPLIED))
    insert_closes(station, (51, 1, APPLIED), first_ms=START_MS + 1000 * DAY_MS)
    insert_closes(station, (50, 20, APPLIED))
    for options, expected in (((), (5, 10)), (("--trust-clock",), (10, 0))):
        result = prune_before(station, "2022-01-01", "--yes", *options)
        assert (result["deleted_command_count"], result["doubtful_command_count"]) == expected


def test_one_future_date_does_not_stop_pruning(station):
    insert_closes(station, (51, 1, APPLIED), first_ms=START_MS + 30_000 * DAY_MS)
    insert_closes(station, (50, 20, APPLIED))
    assert prune_before(station, "2022-01-01", "--yes")["deleted_command_count"] == 10


def test_late_report_of_an_interruption_raises_the_alarm(station):
    insert_closes(station, (50, 1, "3, 17"), first_ms=time.time_ns() // 1_000_000)
    station.start_server()
    assert "(50)" in station.get_alarms()["irrigation_interrupted"]


def test_pruned_request_id_does_not_run_again(station):
    insert_closes(station, (RELAY, 20, APPLIED))
    assert prune_before(station, "2022-01-01", "--yes")["deleted_command_count"] == 10
    pump = station.mesh.connect_client(PUMP)
    pump.write_request("valve_open", controller=RELAY, duration_s=60, request_id=f"{RELAY}-0")
    assert pump.read_object()["error"]["code"] == "id_conflict"


def test_pruning_is_not_taken_for_a_restore(station, run_on_node):
    insert_closes(station, (50, 30, CANCELLED))
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait", "--sites",
                station.site_list_path)
    assert prune_before(station, "2022-01-01", "--yes")["deleted_command_count"] == 20
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    status = station.mesh.connect_client(PUMP).call_method("valve_status", controller=RELAY)
    assert [command["action"] for command in status["commands"]] == ["open"]


def test_retention_deletes_commands_as_old_as_the_deleted_readings(station):
    station.insert_old_readings(96, interval_s=1800)
    insert_closes(station, (50, 60, APPLIED), first_ms=1_577_836_800_000, interval_ms=3_600_000)
    station.start_server("--retain-days=1")
    assert 20 <= wait_until(lambda: list_sequences(station, 50)[0]) <= 24


def test_commands_wait_for_the_bridge(station, broker):
    station.insert_old_readings(1)
    insert_closes(station, (50, 20, APPLIED))
    broker.stop_server()
    broker.start_bridge()
    assert prune_before(station, "2022-01-01", "--yes")["deleted_command_count"] == 0
    result = prune_before(station, "2022-01-01", "--yes", "--include-unpublished")
    assert result["deleted_command_count"] == 10
