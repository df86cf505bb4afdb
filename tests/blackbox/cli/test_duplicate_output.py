"""`fieldmesh valve` says when a request id has made its command a retry."""

import json

import pytest
from support.local_mesh import PUMP, RELAY


@pytest.mark.parametrize("selector", [RELAY, "--block=North"])
@pytest.mark.parametrize("action", ["open --duration=1h --wait", "close", "cancel"])
def test_retry_is_shown_as_a_duplicate(station, run_on_node, action, selector):
    station.update_site(RELAY, block="North")
    station.deliver_readings(b"first contact")
    options = ("--request-id=monday", "--sites", station.site_list_path)
    arguments = ("valve", *action.split(), selector, *options)
    assert "duplicate" not in run_on_node(PUMP, *arguments).stdout
    assert "duplicate request id" in run_on_node(PUMP, *arguments).stdout
    result = json.loads(run_on_node(PUMP, *arguments, "--json").stdout)
    valve = result.get("valves", [result])[0]
    assert valve.get("command", valve)["duplicate"]
