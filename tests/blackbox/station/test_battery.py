"""The battery level, from examples/field_device.py to the station."""

import sys

from conftest import REPOSITORY_ROOT
from support.local_mesh import RELAY, wait_until


def get_battery_percent(station):
    table = station.get_json("controllers")
    (row,) = [row for row in table["rows"] if row[0] == RELAY]
    return row[table["columns"].index("battery_percent")]


def test_level_reaches_the_station_and_an_invalid_one_is_unknown(station, local_mesh, tmp_path):
    station.start_server()
    (tmp_path / "sensor").write_text("31%")
    local_mesh.start_process(
        sys.executable, REPOSITORY_ROOT / "examples/field_device.py", "--interval=0.5",
        "--socket", local_mesh.get_data_directory(RELAY) / "node.sock",
        *(f"--{name}={tmp_path / name}" for name in ("sensor", "actuator", "battery")),
    )
    for text, expected in {"100\n": 100, "101": None, "0": 0, "full": None, "7": 7}.items():
        (tmp_path / "battery").write_text(text)
        wait_until(lambda: get_battery_percent(station) == expected)
