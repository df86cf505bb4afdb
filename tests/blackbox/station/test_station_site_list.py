"""Which site list the station uses."""

import json
import os
import resource
from pathlib import Path

import pytest
from support.local_mesh import PUMP, RELAY, wait_until


@pytest.mark.parametrize("has_controller_with_the_id", [False, True])
def test_list_without_this_pump_is_not_used(station, has_controller_with_the_id):
    station.update_site(RELAY, site="Ford", block="North")
    station.start_server()
    station.deliver_readings(b"first")
    document = json.loads(station.site_list_path.read_text())
    sites = {site["id"]: site for site in document["sites"]}
    controller = sites[RELAY] | {"site": "Other", "block": "South", "pump_id": 9}
    document["sites"] = [controller, sites[PUMP] | {"id": 9}]
    if has_controller_with_the_id:
        document["sites"].insert(0, controller | {"id": PUMP})
    station.site_list_path.write_text(json.dumps(document))

    assert f"does not contain pump {PUMP}" in station.get_alarms()["site_list_unusable"]
    assert station.get_json("readings")["readings"][0]["site"] == "Ford"
    for _ in range(2):
        station.post_json("valves", 404, action="open", duration_s=60, block="South")
        station.stop_server()
        station.start_server()
    assert station.get_valve_commands() == []


def test_list_is_loaded_again_after_the_descriptor_limit(station):
    station.start_server()
    pid = station.process.pid

    def count_sockets():
        return sum(path.is_socket() for path in Path(f"/proc/{pid}/fd").iterdir())

    # The server opens its last descriptor after it prints its URL, and before its first response.
    socket_count = count_sockets()
    assert station.send_request("/missing")[0] == 404
    wait_until(lambda: count_sockets() <= socket_count)
    station.update_site(RELAY, block="North")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    used = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
    # Leaves one descriptor, which the connection takes.
    limit = min(set(range(len(used) + 1)) - used) + 1
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
    assert "site_list_unusable" in station.get_alarms()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: "site_list_unusable" not in station.get_alarms(), 10)
    result = station.post_json("valves", action="close", block="North")
    assert [valve["controller"] for valve in result["valves"]] == [RELAY]


def test_station_starts_with_a_truncated_list(station):
    station.update_site(RELAY, block="North")
    contents = station.site_list_path.read_bytes()
    station.deliver_readings(b"first")
    station.site_list_path.write_bytes(contents[:len(contents) // 2])
    station.start_server()
    assert "site_list_unusable" in station.get_alarms()
    result = station.post_json("valves", action="close", all=True)
    assert RELAY in [valve["controller"] for valve in result["valves"]]
    station.site_list_path.write_bytes(contents)
    wait_until(lambda: "site_list_unusable" not in station.get_alarms())


def test_station_starts_without_the_list_that_its_option_names(station):
    station.deliver_readings(b"first")
    moved_path = station.site_list_path.rename(station.site_list_path.with_suffix(".old"))
    station.start_server()
    assert str(station.site_list_path) in station.get_alarms()["site_list_unusable"]
    result = station.post_json("valves", action="close", all=True)
    assert [valve["controller"] for valve in result["valves"]] == [RELAY]
    assert not result["has_site_list"]
    moved_path.rename(station.site_list_path)
    wait_until(lambda: "site_list_unusable" not in station.get_alarms())
