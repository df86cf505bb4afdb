"""A full outbox that has wrapped, an MQTT position, and backups, as a released version wrote them:

    PYTHONPATH=tests/blackbox python3 -m released.released_backlog BIN_DIRECTORY ARCHIVE
"""

import itertools
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from released.released_data import run_released_command, write_archive
from support.local_mesh import PUMP, RELAY, ROSTER, SCENARIO, LocalMesh
from support.local_station import LocalStation
from support.mqtt_broker import Broker

# Enough to wrap the outbox. The bridge publishes all but the last.
DELIVERED_COUNT = 1301
CLOSE_REQUEST_ID = "queued close"


def make_reading(index: int) -> bytes:
    return b"%200d" % index


def record_backlog(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    run_command = partial(run_released_command, bin_directory, directory)
    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    run_command("authority init")
    run_command("provision roster.csv")
    run_command("rotate")
    run_command("authority backup authority.backup")
    mesh = LocalMesh(bin_directory, directory, directory, resources)
    mesh.start_nodes(PUMP, RELAY)

    station = LocalStation(mesh)
    for first in range(0, DELIVERED_COUNT - 1, 100):
        station.deliver_readings(*map(make_reading, range(first, first + 100)))
    with tempfile.TemporaryDirectory() as broker_directory:
        broker = Broker(station, Path(broker_directory))
        broker.start_bridge()
        broker.wait_for_bridge(DELIVERED_COUNT - 1)
        station.stop_server()
        broker.client.loop_stop()
        broker.stop_server()
    station.deliver_readings(make_reading(DELIVERED_COUNT - 1))
    station.run_command("backup", directory / "backup")

    mesh.medium.kill()
    mesh.medium.wait()
    pump, controller = mesh.connect_client(PUMP), mesh.connect_client(RELAY)
    pump.call_method("valve_close", controller=RELAY, request_id=CLOSE_REQUEST_ID)
    for index in itertools.count(DELIVERED_COUNT):
        controller.write_request("send", payload=make_reading(index).hex())
        if "error" in controller.read_object():
            break
    (directory / "reading_count").write_text(str(index))
    # SIGKILL leaves the pump's last commits in its write-ahead log.
    for node_id in (PUMP, RELAY):
        mesh.stop_node(node_id)
        (mesh.get_data_directory(node_id) / "node.sock").unlink()


if __name__ == "__main__":
    write_archive(record_backlog, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
