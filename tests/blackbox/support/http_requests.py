"""HTTP requests to the station that a test writes and reads in steps, and its metrics."""

import json
import socket

from prometheus_client.parser import text_string_to_metric_families
from support.local_mesh import RELAY

VALVE_PATH = f"controllers/{RELAY}/valve"
OPEN = {"action": "open", "duration_s": 600}


def connect_socket(station):
    host, port = station.url.removeprefix("http://").split(":")
    return station.mesh.resources.enter_context(socket.create_connection((host, int(port)), 30))


def start_post(station, path, connection=None, **fields):
    connection = connection or station.create_connection()
    station.mesh.resources.callback(connection.close)
    headers = {"Authorization": f"Bearer {station.token}"}
    connection.request("POST", f"/api/v1/{path}", json.dumps(fields), headers)
    return connection


def read_response(connection):
    return json.loads(connection.getresponse().read())


def get_metrics(station):
    status, content = station.send_request("/metrics")
    assert status == 200
    return {
        " ".join([sample.name.removeprefix("fieldmesh_"), *sample.labels.values()]): sample.value
        for family in text_string_to_metric_families(content.decode())
        for sample in family.samples
    }
