"""A fieldmesh-station beside the pump of a LocalMesh, and a client of its HTTP API."""

import http.client
import json
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing

from support.local_mesh import PUMP, RELAY, TIMEOUT_S, JsonObject, LocalMesh


class LocalStation:
    """The pump must have been started once before `start_server`."""

    def __init__(self, mesh: LocalMesh) -> None:
        self.mesh = mesh
        self.directory = mesh.get_data_directory(PUMP)
        self.site_list_path = mesh.directory / "sites.json"
        self.site_list_path.write_bytes((mesh.network / "identities/sites.json").read_bytes())
        self.process: subprocess.Popen[str] | None = None

    def update_site(self, node_id: int, /, **fields: object) -> None:
        """Changes the site of `node_id`, which is added as a controller of PUMP if it is new."""
        document = json.loads(self.site_list_path.read_text())
        sites = {site["id"]: site for site in document["sites"]}
        default_site = {"id": node_id, "role": "controller", "site": "", "pump_id": PUMP}
        sites[node_id] = sites.get(node_id, default_site) | fields
        temporary_path = self.site_list_path.with_suffix(".new")
        temporary_path.write_text(json.dumps(document | {"sites": list(sites.values())}))
        temporary_path.replace(self.site_list_path)

    def erase_directory(self) -> None:
        """Renames it first, because a running server may create files during the removal."""
        shutil.rmtree(self.directory.rename(self.directory.with_suffix(".erased")))

    def get_command(self, *arguments: object) -> list[str]:
        program = self.mesh.bin_directory / "fieldmesh-station"
        return list(map(str, (program, *arguments, "--data-directory", self.directory)))

    def run_command(
        self, *arguments: object, expected_status: int = 0
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            self.get_command(*arguments),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            encoding="utf-8",
            timeout=TIMEOUT_S,
        )
        assert result.returncode == expected_status, result.stderr
        return result

    def start_server(self, *options: object) -> None:
        command = self.get_command("serve", "--json", "--listen=127.0.0.1:0", *options)
        self.process = self.mesh.start_process(
            *command, "--sites", self.site_list_path, stdout=subprocess.PIPE
        )
        self.url = json.loads(self.process.stdout.readline())["url"]
        self.token = (self.directory / "http.token").read_text().strip()

    def stop_server(self, stop_signal: int = signal.SIGTERM) -> None:
        process, self.process = self.process, None
        process.send_signal(stop_signal)
        assert process.wait(TIMEOUT_S) == (0 if stop_signal == signal.SIGTERM else -stop_signal)

    def create_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=TIMEOUT_S)

    def send_request(
        self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
    ) -> tuple[int, bytes]:
        """Returns the status and the body. A request with a body is a POST."""
        with closing(self.create_connection()) as connection:
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()

    def get_json(self, path: str, expected_status: int = 200) -> JsonObject:
        status, content = self.send_request(f"/api/v1/{path}")
        assert status == expected_status, content
        return json.loads(content)

    def post_json(self, path: str, expected_status: int = 200, **fields: object) -> JsonObject:
        headers = {"Authorization": f"Bearer {self.token}"}
        status, content = self.send_request(f"/api/v1/{path}", json.dumps(fields).encode(), headers)
        assert status == expected_status, content
        return json.loads(content)

    def get_alarms(self) -> dict[str, str]:
        return {alarm["code"]: alarm["message"] for alarm in self.get_json("status")["alarms"]}

    def get_reading_texts(self, query: str = "") -> list[str]:
        return [reading["text"] for reading in self.get_json(f"readings?{query}")["readings"]]

    def get_valve_commands(self, controller: int = RELAY) -> list[JsonObject]:
        return self.get_json(f"controllers/{controller}/valve")["commands"]

    def deliver_readings(self, *payloads: bytes, source: int = RELAY) -> None:
        """Returns once the pump has acknowledged every payload."""
        with closing(self.mesh.connect_client(source)) as sender:
            message_ids = [sender.send_message(payload) for payload in payloads]
            assert sender.await_message(message_ids[-1]) == "acknowledged"

    def execute_sql(self, file_name: str, script: str) -> None:
        with closing(sqlite3.connect(self.directory / file_name)) as database:
            database.executescript(script)

    def insert_old_readings(self, count: int, interval_s: int = 1) -> None:
        """Fills the empty inbox with one reading each `interval_s` after 2020-01-01T00:00Z.

        Their cursors are 1 to `count`, as those of a released version."""
        self.mesh.stop_node(PUMP)
        self.execute_sql(
            "station.db",
            f"""WITH RECURSIVE series(n) AS
                  (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {count})
                INSERT INTO inbox (cursor, source, stream, sequence, kind, received_at_ms, payload)
                                  SELECT n, {RELAY}, 1, n, 0,
                                         (1577836800 + n * {interval_s}) * 1000,
                                         CAST(printf('%0200d', n) AS BLOB) FROM series;
                INSERT INTO inbox_minutes SELECT min(cursor), received_at_ms / 60000 * 60000
                                          FROM inbox GROUP BY 2;
                DELETE FROM cursor_ranges;""",
        )
        self.mesh.start_nodes(PUMP)
