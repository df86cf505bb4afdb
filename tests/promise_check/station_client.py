"""Runs `fieldmesh-station` beside one pump, and records its coverage and its readings."""

import asyncio
import csv
import json
from datetime import datetime
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

from history import Event
from node_client import NodeClient, Recorder, describe_payload

PAGE_LIMIT = 10_000
REQUEST_TIMEOUT_S = 60


class StationClient:
    def __init__(self, program: Path, sites: Path, pump: NodeClient) -> None:
        self.program = program
        self.sites = sites
        self.pump = pump
        self.process: asyncio.subprocess.Process | None = None
        self.url = ""
        # Two readers that are never told of a replaced disk. By whether they pass `boot`.
        self.positions: dict[bool, Event] = {False: {}, True: {}}
        self.messages: dict[bool, set[int]] = {False: set(), True: set()}
        self.has_pending_interval = False

    async def start_station(self, log_path: Path) -> None:
        directory = self.pump.socket_path.parent
        arguments = "serve", "-d", directory, "--sites", self.sites, "--listen", "127.0.0.1:0"
        with log_path.open("a") as log:
            process = await asyncio.create_subprocess_exec(
                self.program, *arguments, stdout=asyncio.subprocess.PIPE, stderr=log
            )
        assert process.stdout is not None
        self.url = (await process.stdout.readline()).decode().split()[-1]
        self.process = process

    async def stop_station(self) -> None:
        if process := self.process:
            self.process = None
            process.kill()
            await process.wait()

    async def fetch_json(self, path: str, **parameters: object) -> Event | None:
        """Returns None if the station stops meanwhile, or fails. A failure is recorded."""
        if (process := self.process) is None:
            return None
        url = f"{self.url}api/v1/{path}?{urlencode(parameters)}"
        request_s = self.pump.recorder.get_time()
        try:
            response = await asyncio.to_thread(read_url, url)
        except (OSError, ValueError) as error:
            response = {"error": repr(error)}
        if self.process is not process:
            return None
        if "error" in response:
            self.pump.record_event("station_error", url=url, request_s=request_s, **response)
            return None
        return response

    async def read_readings(self) -> None:
        for has_boot, position in self.positions.items():
            while page := await self.fetch_json("readings", limit=PAGE_LIMIT, **position):
                for reading in page["readings"]:
                    payload = bytes.fromhex(reading["payload"])
                    self.messages[has_boot].add(describe_payload(payload)["message"])
                    position["after"] = reading["cursor"]
                    position.update({"boot": page["boot"]} if has_boot else {})
                if not page["has_more"]:
                    break

    def record_readers(self) -> None:
        for has_boot, messages in self.messages.items():
            fields = {"interface": "http", "has_boot": has_boot, "messages": sorted(messages)}
            self.pump.record_event("cursor_reader", **fields)

    async def record_coverage(self, is_final: bool = False) -> None:
        """The event follows the delivery of every message that the answer can cover."""
        recorder, writer = self.pump.recorder, self.pump.writer
        request_s = recorder.get_time()
        coverage = await self.fetch_json("coverage")
        if coverage and self.pump.writer is writer and await self.pump.wait_for_inbox():
            controllers = {
                item["controller"]: [convert_times(recorder, i) for i in item["intervals"]]
                for item in coverage["controllers"]
            }
            states = {i["state"] for intervals in controllers.values() for i in intervals}
            self.has_pending_interval = "pending" in states
            fields = {"request_s": request_s, "is_final": is_final, "controllers": controllers}
            self.pump.record_event("coverage", **fields)


def read_url(url: str) -> Event:
    try:
        with build_opener(ProxyHandler({})).open(url, timeout=REQUEST_TIMEOUT_S) as response:
            return dict(json.load(response))
    except HTTPError as error:
        return dict(json.load(error))


def convert_times(recorder: Recorder, interval: Event) -> Event:
    """Replaces each Unix time with the time in the history."""
    times = {name: value for name, value in interval.items() if name.endswith("_us")}
    return {name: value for name, value in interval.items() if name not in times} | {
        name.removesuffix("_us") + "_s": value and recorder.get_time(value)
        for name, value in times.items()
    }


def parse_time(recorder: Recorder, text: str) -> float | None:
    return datetime.fromisoformat(text).timestamp() - recorder.start_time if text else None


def parse_export(recorder: Recorder, text: str) -> list[Event]:
    return [
        {
            "controller": int(row["controller"]),
            "received_s": parse_time(recorder, row["received_at"]),
            "sent_s": parse_time(recorder, row["sent_at"]),
            **describe_payload(bytes.fromhex(row["payload"].removeprefix("0x"))),
        }
        for row in csv.DictReader(text.removeprefix("\ufeff").splitlines())
    ]
