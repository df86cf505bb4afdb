"""The load of one run on real processes. A subclass injects the faults."""

import asyncio
import itertools
import random
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Collection

from history import Event
from liveness_checks import DELIVERY_DEADLINE_S, RECONNECTION_EXTENSION_S
from process_mesh import PUMPS, ProcessMesh
from station_client import StationClient
from valve_client import ValveClient

FORMATION_S = 10
MAX_THIEF_COUNT = 6
SAMPLE_INTERVAL_S = 0.5
STATION_INTERVAL_S = 2
# The samples of all valves together, and the status requests to each pump.
VALVE_SAMPLES_PER_S = 160
VALVE_REPORTS_PER_S = 32
COMMANDS_PER_S = 4
VALVE_COMMANDS_PER_S = 2
DRAIN_TIMEOUT_S = 180


class FaultRun(ABC):
    # Covers the receipt delay, so that a refill in progress shows a delivery.
    IDLE_INTERVAL_S = 8

    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        self.mesh = mesh
        self.generator = generator
        self.duration_s = duration_s
        self.thieves: list[int] = []
        self.commanded = mesh.controllers
        self.valves = ValveClient()
        # The relative rates of readings and of commands. Other controllers have 1.
        self.weights: dict[int, float] = {}
        self.lockout_results = dict.fromkeys(PUMPS, False)

    @abstractmethod
    async def inject_faults(self) -> None:
        """Returns once every node runs again."""

    async def run_episodes(self, *episodes: Callable[[], Awaitable[None]]) -> None:
        await asyncio.sleep(min(FORMATION_S, self.duration_s))
        end_time = time.monotonic() + self.duration_s
        while time.monotonic() < end_time:
            for run_episode in self.generator.sample(episodes, len(episodes)):
                await run_episode()
                await asyncio.sleep(self.generator.uniform(2, 10))

    def choose_controller(self, excluded: Collection[int] = ()) -> int:
        return self.generator.choice(sorted(set(self.commanded) - {*self.thieves, *excluded}))

    def choose_thieves(self) -> list[int]:
        if len(self.thieves) == MAX_THIEF_COUNT:
            return []
        self.thieves.append(self.choose_controller())
        return self.thieves[-1:]

    async def wait_until(
        self, condition: Callable[[], bool], timeout_s: float, promise: str, node: int
    ) -> bool:
        """After `timeout_s`, records a violation of `promise` at `node` and returns False."""
        deadline = time.monotonic() + timeout_s
        while not condition():
            if time.monotonic() > deadline:
                self.mesh.clients[node].record_event("timeout", promise=promise, after_s=timeout_s)
                return False
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        return True

    async def wait_for_valve(self, controller: int, is_open: bool, timeout_s: float) -> None:
        def has_position() -> bool:
            return self.valves.is_open(controller) == is_open

        promise = "valve_open" if is_open else "valve_closed"
        await self.wait_until(has_position, timeout_s, promise, controller)

    async def open_valve(self, controller: int) -> None:
        """Opens it for longer than any run lasts."""
        self.valves.open_valve(self.mesh.get_pump_client(controller), controller)
        await self.wait_for_valve(controller, is_open=True, timeout_s=RECONNECTION_EXTENSION_S)

    async def close_valve(self, controller: int) -> None:
        self.valves.send_request(self.mesh.get_pump_client(controller), "close", controller)
        await self.wait_for_valve(controller, is_open=False, timeout_s=DELIVERY_DEADLINE_S)

    async def run_faults(self, reading_interval_s: float) -> None:
        readings_per_s = len(self.mesh.controllers) / reading_interval_s
        async with asyncio.TaskGroup() as tasks:
            samplers = [tasks.create_task(self.sample_lockout(pump)) for pump in PUMPS]
            samplers += [
                tasks.create_task(sample())
                for sample in (self.sample_nodes, self.sample_valves, self.sample_stations)
            ]
            load = [
                tasks.create_task(self.repeat_action(action, nodes, rate))
                for action, nodes, rate in (
                    (self.send_reading, self.mesh.controllers, readings_per_s),
                    (self.send_command, self.commanded, COMMANDS_PER_S),
                    (self.send_valve_command, self.commanded, VALVE_COMMANDS_PER_S),
                )
            ]
            await self.inject_faults()
            for task in load:
                task.cancel()
            await self.drain_messages()
            await self.wait_for_farm_status()
            for task in samplers:
                task.cancel()
        await self.record_final_state()

    async def repeat_action(
        self, action: Callable[[int], None], nodes: list[int], rate_per_s: float
    ) -> None:
        due_time = time.monotonic()
        while True:
            due_time += self.generator.expovariate(rate_per_s)
            await asyncio.sleep(due_time - time.monotonic())
            action(*self.generator.choices(nodes, [self.weights.get(node, 1) for node in nodes]))

    def send_reading(self, controller: int) -> None:
        self.mesh.clients[controller].send_message(self.mesh.pumps[controller])

    def send_command(self, controller: int) -> None:
        self.mesh.get_pump_client(controller).send_message(controller)

    def send_valve_command(self, controller: int) -> None:
        """Mostly at the controller's pump. A retry repeats any of its last three requests."""
        generator, valves = self.generator, self.valves
        pump = self.mesh.get_pump_client(controller)
        if generator.random() < 0.1:
            pump = self.mesh.clients[generator.choice(list(self.mesh.stations))]
        action = generator.choices(("open", "close", "cancel", "retry"), (10, 5, 1, 4))[0]
        if action == "open":
            is_short = valves.open_counts[controller] == controller % 4
            valves.open_valve(
                pump,
                controller,
                expiry_s=generator.choice((1, 3, 10, 300, 300)),
                duration_s=generator.randint(1, 5) if is_short else None,
                condition=generator.choice((None, None, "token", "token", "version")),
            )
        elif action != "retry":
            valves.send_request(pump, action, controller)
        elif requests := valves.requests[controller][-3:]:
            valves.retry_request(pump, *generator.choice(requests))

    async def sample_nodes(self) -> None:
        while True:
            for client in self.mesh.clients.values():
                client.sample_state()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def sample_valves(self) -> None:
        controllers = self.mesh.controllers
        report_indexes = itertools.count()
        while True:
            for controller in controllers:
                self.valves.sample_valve(self.mesh.clients[controller])
            for _ in range(len(controllers) * VALVE_REPORTS_PER_S // VALVE_SAMPLES_PER_S):
                controller = controllers[next(report_indexes) % len(controllers)]
                for pump in self.mesh.stations:
                    self.valves.request_status(self.mesh.clients[pump], controller)
            await asyncio.sleep(len(controllers) / VALVE_SAMPLES_PER_S)

    async def sample_stations(self) -> None:
        async def sample_station(station: StationClient) -> None:
            await station.read_readings()
            await station.record_coverage()

        tasks: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for pump, station in self.mesh.stations.items():
                    if pump not in tasks or tasks[pump].done():
                        tasks[pump] = group.create_task(sample_station(station))
                await asyncio.sleep(STATION_INTERVAL_S)

    async def sample_lockout(self, pump: int) -> None:
        while True:
            current_pump = self.mesh.successors.get(pump, pump)
            self.lockout_results[pump] = await self.mesh.query_lockout(current_pump)
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def is_completed(self) -> bool:
        clients = [client for node, client in self.mesh.clients.items() if node not in self.thieves]
        recorder, stations = self.mesh.recorder, self.mesh.stations.values()
        deliveries = (e for e in reversed(recorder.events) if e["event"].startswith("deliver"))
        return (
            not any(client.pending or client.queued_message_count for client in clients)
            and len({client.key_id for client in clients}) == 1
            and all(self.lockout_results.values())
            and not any(s.has_pending_interval for s in stations if s.pump in clients)
            and not any(map(self.valves.has_pending_command, clients))
            and recorder.get_time() > next(deliveries)["t"] + self.IDLE_INTERVAL_S
        )

    async def drain_messages(self) -> None:
        """A last reading from each controller starts any refill that is still due."""
        for controller in self.mesh.controllers:
            self.send_reading(controller)
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline:
            await asyncio.sleep(1)
            if self.is_completed():
                break

    async def wait_for_farm_status(self) -> None:
        """Each honest pump shows every other one, with exactly the valves that are open there."""
        pumps = self.mesh.stations.keys() - self.thieves
        deadline = time.monotonic() + RECONNECTION_EXTENSION_S
        for pump in pumps:
            station = self.mesh.stations[pump]
            while True:
                farm = await station.fetch_json("farm") or {"pumps": []}
                if pumps == {entry["id"] for entry in farm["pumps"] if self.is_true_status(entry)}:
                    break
                if time.monotonic() > deadline:
                    fields = {"after_s": RECONNECTION_EXTENSION_S, "farm": farm}
                    station.pump.record_event("timeout", promise="farm_status", **fields)
                    break
                await asyncio.sleep(STATION_INTERVAL_S)

    def is_true_status(self, entry: Event) -> bool:
        if entry["id"] in self.thieves or entry["state"] != "reachable":
            return False
        open_ids, unknown_ids = (
            {valve["id"] for valve in entry.get(name) or ()}.difference(self.thieves)
            for name in ("open_valves", "unknown_valves")
        )
        expected_ids = {
            node
            for node, pump in self.mesh.current_pumps.items()
            if pump == entry["id"] and self.valves.is_open(node) and node not in self.thieves
        }
        return bool(entry["has_current_key"]) and open_ids == expected_ids and not unknown_ids

    async def record_final_state(self) -> None:
        for pump, station in self.mesh.stations.items():
            self.valves.request_outcomes(self.mesh.clients[pump])
            await station.record_coverage(is_final=True)
            await station.read_readings()
            station.record_readers()
        for client in self.mesh.clients.values():
            client.retry_commands()
            await asyncio.wait_for(client.request_stored_state().wait(), DRAIN_TIMEOUT_S)
            fields = {"has_boot": True, "messages": sorted(client.resumed_messages)}
            client.record_event("cursor_reader", interface="socket", **fields)
        await self.mesh.record_export()
