"""Programs on both pumps, while stations and nodes fail and an operator closes valves."""

import asyncio
import csv
import itertools
import random
import time
from functools import partial

from fault_run import FORMATION_S, SAMPLE_INTERVAL_S, STATION_INTERVAL_S
from history import Event
from mixed_fault_run import DISKS, MixedFaultRun
from process_mesh import BLOCKS, PUMPS, CommandError, ProcessMesh
from station_client import StationClient, parse_time
from valve_client import ValveClient

START_DELAY_S = 5
# Only the longest leaves time for a second open after the first has run to its end.
STEP_DURATIONS_S = (75, 30, 15)
# Covers the 45 s for which a batch waits for reports.
RESULT_TIMEOUT_S = 60
FAILOVER_OUTAGE_S = 100
FINAL_RUN_STATES = ("complete", "incomplete", "stopped")


class ProgramFaultRun(MixedFaultRun):
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        # The checks of single commands cannot explain a program's opens.
        self.valves = ValveClient(sample_name="program_sample")
        self.runs: dict[tuple[int, str], Event] = {}  # By pump and program.
        self.pending_closes: list[Event] = []

    async def inject_faults(self) -> None:
        for node in (*PUMPS, *self.victims):
            await self.take_snapshot(node)
        await asyncio.sleep(FORMATION_S)
        end_time = time.monotonic() + self.duration_s
        for index in itertools.count():
            await self.run_program(f"run{index}")
            if time.monotonic() > end_time:
                break

    async def run_program(self, name: str) -> None:
        """Each run has the common faults, and one of the rare ones."""
        generator = self.generator
        blocks = generator.sample(BLOCKS, len(BLOCKS))
        steps = list(zip(itertools.cycle(blocks), generator.sample(STEP_DURATIONS_S, 3)))
        start_time = int(time.time()) + START_DELAY_S
        for pump in PUMPS:
            await self.set_program(pump, name, start_time, steps, generator.randint(2, 4))
        duration_s = 2 * sum(STEP_DURATIONS_S)
        pump = generator.choice(PUMPS)
        rare_fault = generator.choice(
            (self.lose_pump_disk, self.outlast_failover, partial(self.pause_program, name), None)
        )

        async def inject_rare_fault() -> None:
            if rare_fault is None:
                return await self.change_assignments()
            # A pause before the start would leave no run to check.
            await asyncio.sleep(START_DELAY_S + generator.uniform(2, duration_s / 2))
            async with self.locks[pump]:
                await rare_fault(pump)

        self.end_time = time.monotonic() + duration_s
        await asyncio.gather(
            *(self.repeat_fault(partial(self.fail_node, pump), 70) for pump in PUMPS),
            *(self.repeat_fault(partial(self.restart_station, pump), 50) for pump in PUMPS),
            self.repeat_fault(self.fail_controller, 14),
            self.repeat_fault(self.cut_nodes, 50),
            self.repeat_fault(self.override_valve, 50),
            inject_rare_fault(),
        )
        for pump in PUMPS:
            is_finished = partial(self.is_run_finished, pump, name, start_time)
            end_time = self.runs.get((pump, name), {"end_us": 0})["end_us"] / 1e6
            timeout_s = max(0, end_time - time.time()) + RESULT_TIMEOUT_S
            await self.wait_until(is_finished, timeout_s, "program_ends", pump)

    def is_run_finished(self, pump: int, name: str, start_time: int) -> bool:
        has_lost_disk = any(
            event["event"] == "fault" and event["nodes"] == [pump]
            and event.get("disk", "keep") != "keep"
            and event["t"] > start_time - START_DELAY_S - self.mesh.recorder.start_time
            for event in self.mesh.recorder.events
        )
        run = self.runs.get((pump, name))
        if has_lost_disk:  # It may have lost the run's record too.
            return True
        return run is not None and run["state"] in FINAL_RUN_STATES

    async def run_program_command(self, pump: int, *arguments: object) -> None:
        mesh = self.mesh
        options = "-d", mesh.get_data_directory(pump), "--sites", mesh.sites_path
        await mesh.run_program(mesh.program, "program", *arguments, *options)

    async def set_program(
        self, pump: int, name: str, start_time: int, steps: list[tuple[str, int]], max_open: int
    ) -> None:
        start = time.strftime("%H:%M:%S", time.gmtime(start_time))
        options = ["--start", start, "--time-zone", "UTC", "--max-open", max_open]
        options += [f"--step={block}:{duration_s}s" for block, duration_s in steps]
        await self.run_program_command(pump, "set", name, *options)
        start_s = start_time - self.mesh.recorder.start_time
        self.mesh.clients[pump].record_event(
            "program_set", program=name, start_s=start_s, steps=steps, max_open=max_open
        )

    def choose_disk(self, node: int) -> str:
        return "keep" if node in PUMPS else self.generator.choice((*DISKS, *["keep"] * 6))

    async def lose_pump_disk(self, pump: int) -> None:
        """The disk that returns lacks the operator's closes."""
        mesh, generator = self.mesh, self.generator
        await self.take_snapshot(pump)
        for controller in mesh.list_controllers(pump):
            self.send_close(pump, controller)
        await asyncio.sleep(generator.choice((0.3, 3, 20)))
        disk = generator.choice(("snapshot", "snapshot", "snapshot", "empty"))
        await mesh.restart_node(pump, generator.choice((1, 30)), disk)

    async def outlast_failover(self, pump: int) -> None:
        """The standby closes some valves of the dead pump, which then continues its run."""
        mesh = self.mesh
        await mesh.kill_node(pump)
        await asyncio.sleep(FAILOVER_OUTAGE_S)
        for controller in self.generator.sample(mesh.list_controllers(pump), 3):
            self.send_close(PUMPS[pump == PUMPS[0]], controller)
        await asyncio.sleep(self.generator.choice((0, 3)))
        await mesh.start_node(pump, "keep")

    async def pause_program(self, name: str, pump: int) -> None:
        event = self.mesh.clients[pump].record_event("program_pause", program=name)
        try:
            await self.run_program_command(pump, "pause", name)
        except CommandError as error:
            self.mesh.clients[pump].record_event("error", reason=str(error))
        event["reply_s"] = self.mesh.recorder.get_time()

    async def restart_station(self, pump: int) -> None:
        async with self.locks[pump]:
            self.mesh.clients[pump].record_event("station_kill")
            await self.mesh.stations[pump].stop_station()
            await asyncio.sleep(self.generator.choice((0, 1, 10)))
            await self.mesh.start_station(pump)
            self.mesh.clients[pump].record_event("station_start")

    def send_valve_command(self, controller: int) -> None:
        """Only the programs open valves."""

    async def override_valve(self) -> None:
        """Prefers a valve that is open."""
        controllers = self.mesh.controllers
        weights = [4 if self.valves.is_open(node) else 1 for node in controllers]
        controller = self.generator.choices(controllers, weights)[0]
        self.send_close(self.mesh.current_pumps[controller], controller)

    def send_close(self, pump: int, controller: int) -> None:
        client = self.mesh.clients[pump]
        if not client.is_connected():
            return
        event = client.record_event("program_close", controller=controller)

        def handle_result(result: Event) -> None:
            event["reply_s"] = self.mesh.recorder.get_time()
            if "error" in result:
                event["reason"] = result["error"]["code"]
            else:
                event["message_id"] = result["message_id"]
                self.pending_closes.append(event)

        client.write_request("valve_close", handle_result, controller=controller)

    async def sample_valves(self) -> None:
        def handle_status(close: Event, result: Event) -> None:
            if any(command["state"] == "applied" for command in result["commands"]):
                close.setdefault("applied_s", self.mesh.recorder.get_time())

        while True:
            for controller in self.mesh.controllers:
                self.valves.sample_valve(self.mesh.clients[controller])
            self.pending_closes = [c for c in self.pending_closes if "applied_s" not in c]
            for close in self.pending_closes:
                fields = {name: close[name] for name in ("controller", "message_id")}
                client = self.mesh.clients[close["node"]]
                client.write_request("valve_status", partial(handle_status, close), **fields)
            await asyncio.sleep(SAMPLE_INTERVAL_S / 5)

    async def sample_stations(self) -> None:
        async def sample_runs(station: StationClient) -> None:
            while True:
                await self.record_runs(station)
                await asyncio.sleep(STATION_INTERVAL_S)

        await asyncio.gather(
            super().sample_stations(), *map(sample_runs, self.mesh.stations.values())
        )

    async def record_runs(self, station: StationClient) -> None:
        recorder = self.mesh.recorder
        request_s = recorder.get_time()
        for run in (await station.fetch_json("programs/runs") or {}).get("runs", ()):
            key = station.pump.node, run["program"]
            if self.runs.get(key) == run:
                continue
            self.runs[key] = run
            batches = [
                {
                    "start_s": recorder.get_time(batch["start_us"]),
                    "end_s": recorder.get_time(batch["end_us"]),
                    "step": batch["step"],
                    "results": [[v["controller"], v["result"]] for v in batch["valves"]],
                }
                for batch in run["batches"]
            ]
            fields = {"program": run["program"], "state": run["state"], "batches": batches}
            station.pump.record_event("program_run", request_s=request_s, **fields)

    def is_completed(self) -> bool:
        is_closed = not any(map(self.valves.is_open, self.mesh.controllers))
        return super().is_completed() and is_closed

    async def record_final_state(self) -> None:
        mesh = self.mesh
        for pump, station in mesh.stations.items():
            await self.record_runs(station)
            status = await station.fetch_json("status") or {}
            codes = [alarm["code"] for alarm in status.get("alarms", ())]
            station.pump.record_event("alarms", codes=codes)
        directories = map(mesh.get_data_directory, mesh.stations)
        arguments = "export", "--irrigation", "--sites", mesh.sites_path, "-d", *directories
        text = await mesh.run_program(mesh.station_program, *arguments)
        rows = [
            {
                "controller": int(row["controller"]),
                "opened_s": parse_time(mesh.recorder, row["opened_at"]),
                "closed_s": parse_time(mesh.recorder, row["closed_at"]),
                "is_exact": row["exact"] == "1",
                "end_reason": row["end_reason"],
            }
            for row in csv.DictReader(text.removeprefix("\ufeff").splitlines())
        ]
        mesh.recorder.record_event("irrigation_export", rows=rows)
        await super().record_final_state()
