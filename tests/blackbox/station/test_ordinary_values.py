"""Every interface takes numbers and times as common programs write them."""

import time
from datetime import datetime, timedelta, timezone
from urllib.parse import quote

from support import mqtt_broker
from support.local_mesh import PUMP, RELAY

broker = mqtt_broker.broker


def test_whole_numbers_may_have_a_fraction_of_zero(station, broker, run_on_node):
    broker.start_bridge()
    broker.wait_for_bridge()
    fields = {"duration_s": 1200.0, "expires_us": (time.time_ns() // 1000 + 600e6) + 0.5}
    pump = station.mesh.connect_client(PUMP)
    commands = [
        station.post_json(f"controllers/{RELAY}/valve", action="open", **fields),
        broker.send_command("valve", action="open", **fields)["result"],
        pump.call_method("valve_open", controller=float(RELAY), **fields),
    ]
    assert [command["duration_s"] for command in commands] == [1200] * 3
    for duration in ("1200.0s", "0.25h5m"):
        assert "1200 s" in run_on_node(PUMP, "valve", "open", RELAY, "--duration", duration).stdout

    for duration_s in (1200.5, -1200.0, 1e30):
        response = station.post_json(
            f"controllers/{RELAY}/valve", 400, action="open", duration_s=duration_s
        )
        assert "duration_s" in response["error"]["message"]
    for duration in ("1.5s", "1h-5m", "nanh", "infs"):
        run_on_node(PUMP, "valve", "open", RELAY, "--duration", duration, expected_status=2)


def test_times_may_have_any_precision(station):
    station.insert_old_readings(3)
    station.start_server()
    second = datetime(2020, 1, 1, 1, 0, 2, tzinfo=timezone(timedelta(hours=1)))
    microsecond = timedelta(microseconds=1)
    for text, expected_count in (
        ((second - microsecond).isoformat(), 2),
        ((second + microsecond).isoformat(), 1),
        (str(second + microsecond), 1),
        (second.strftime("%Y-%m-%dT%H:%M:%S.%f%z"), 2),
        ("2020-01-01t00:00:01.5z", 2),
        ("2020-01-01T01:00:02,000000001+01", 1),
    ):
        assert len(station.get_reading_texts(f"from={quote(text)}")) == expected_count, text
        rows = station.run_command("export", "--from", text).stdout.splitlines()[1:]
        assert len(rows) == expected_count, text
    error = station.get_json("readings?from=2020-01-01T00:00:02.000001", 400)["error"]
    assert "with its zone" in error["message"]
