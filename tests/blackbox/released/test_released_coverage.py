"""After an upgrade, coverage is exactly what the inbox has, and nothing is copied or reported."""

import sqlite3
from contextlib import closing

import pytest
from released import released_data, released_farm, released_moves
from released.released_farm import create_station
from support.local_mesh import PUMP, RELAY, wait_until

# The pumps and the controllers of each archive
NETWORKS = {
    "ea10695": ((PUMP,), (RELAY,)),
    "2455fc9": ((PUMP,), (RELAY,)),
    "2455fc9_loans": (released_moves.PUMPS, released_moves.CONTROLLERS),
    "4c7dd4c_farm": (released_farm.PUMPS, released_farm.CONTROLLERS),
}


@pytest.fixture(params=NETWORKS)
def archive_name(request):
    return request.param


@pytest.fixture
def provisioned_network(archive_name, tmp_path):
    released_data.extract_archive(archive_name, tmp_path)
    return tmp_path


def list_stored_ids(station):
    """Returns the source, the stream series and the sequence number of each message."""
    uri = f"file:{station.directory}/station.db?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as database:
        query = "SELECT source, substr(printf('%016x', stream), 1, 13), sequence FROM inbox"
        return sorted(database.execute(query))


def list_intervals(station):
    controllers = station.get_json("coverage")["controllers"]
    return [(entry["controller"], item) for entry in controllers for item in entry["intervals"]]


def list_complete_ids(station):
    return sorted(
        (source, interval["stream"][:13], interval["first_sequence"] + index)
        for source, interval in list_intervals(station)
        if interval["state"] == "complete"
        for index in range(interval["message_count"])
    )


def test_upgrade_claims_only_what_is_stored_and_raises_no_alarm(local_mesh, archive_name):
    pump_ids, controller_ids = NETWORKS[archive_name]
    for node_id in pump_ids + controller_ids:
        released_data.install_data_directory(local_mesh, node_id)
    local_mesh.start_nodes(*pump_ids, *controller_ids)
    for pump_id in pump_ids:
        local_mesh.connect_client(pump_id).call_method("confirm_restore")
    for controller_id in controller_ids:
        released_moves.deliver_readings(local_mesh, controller_id, [b"new"])

    ids_of_all_pumps = []
    for pump_id in pump_ids:
        station = create_station(local_mesh, pump_id)
        station.start_server()
        # A valve report can arrive between the two queries.
        wait_until(lambda: list_complete_ids(station) == list_stored_ids(station))
        ids_of_all_pumps += list_stored_ids(station)
        for _, interval in list_intervals(station):
            assert interval["state"] in ("complete", "elsewhere", "unverified"), interval
            assert interval["alarm"] is None, interval
        # A directory of ea10695 has no anchor, so its copy counts as a restore.
        assert (station.get_json("recovery")["recovery"] is None) == (archive_name != "ea10695")
        station.stop_server()
    assert len(set(ids_of_all_pumps)) == len(ids_of_all_pumps) > len(controller_ids)
