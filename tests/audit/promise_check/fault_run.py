"""The load of one run on real processes. A subclass injects the faults."""

import asyncio
import itertools
import random
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Collection

from liveness_checks import RECONNECTION_EXTENSION_S
from process_mesh import PUMPS, ProcessMesh

FORMATION_S = 10
MAX_THIEF_COUNT = 6
SAMPLE_INTERVAL_S = 0.5
SAMPLED_VALVE_COUNT = 16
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
        client, promise = self.mesh.clients[controller], "valve_open" if is_open else "valve_closed"
        await self.wait_until(lambda: client.is_open == is_open, timeout_s, promise, controller)

    async def open_valve(self, controller: int) -> None:
        """Opens it for longer than any run lasts."""
        pump = self.mesh.get_pump_client(controller)
        pump.send_valve_command("valve_open", controller, duration_s=3600, expiry_s=300)
        await self.wait_for_valve(controller, is_open=True, timeout_s=RECONNECTION_EXTENSION_S)

    async def run_faults(self, reading_interval_s: float) -> None:
        readings_per_s = len(self.mesh.controllers) / reading_interval_s
        async with asyncio.TaskGroup() as tasks:
            samplers = [tasks.create_task(self.sample_lockout(pump)) for pump in PUMPS]
            samplers.append(tasks.create_task(self.sample_nodes()))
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
            for task in samplers:
                task.cancel()

    async def repeat_action(
        self, action: Callable[[int], None], nodes: list[int], rate_per_s: float
    ) -> None:
        due_time = time.monotonic()
        while True:
            due_time += self.generator.expovariate(rate_per_s)
            await asyncio.sleep(due_time - time.monotonic())
            action(self.generator.choice(nodes))

    def send_reading(self, controller: int) -> None:
        self.mesh.clients[controller].send_message(self.mesh.pumps[controller])

    def send_command(self, controller: int) -> None:
        self.mesh.get_pump_client(controller).send_message(controller)

    def send_valve_command(self, controller: int) -> None:
        pump = self.mesh.get_pump_client(controller)
        if self.generator.random() < 0.25:
            pump.send_valve_command("valve_close", controller)
        else:
            pump.send_valve_command(
                "valve_open",
                controller,
                duration_s=self.generator.randint(1, 40),
                expiry_s=self.generator.choice((1, 3, 10, 300)),
            )

    async def sample_nodes(self) -> None:
        controllers = itertools.cycle(self.mesh.controllers)
        while True:
            for client in self.mesh.clients.values():
                client.sample_state()
            pumps = [client for client in self.mesh.clients.values() if client.is_pump]
            for controller in itertools.islice(controllers, SAMPLED_VALVE_COUNT):
                for pump in pumps:
                    pump.sample_valve_status(controller)
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def sample_lockout(self, pump: int) -> None:
        while True:
            current_pump = self.mesh.successors.get(pump, pump)
            self.lockout_results[pump] = await self.mesh.query_lockout(current_pump)
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def is_settled(self) -> bool:
        clients = [client for node, client in self.mesh.clients.items() if node not in self.thieves]
        recorder = self.mesh.recorder
        deliveries = (e for e in reversed(recorder.events) if e["event"].startswith("deliver"))
        return (
            not any(client.unsettled or client.queued_message_count for client in clients)
            and len({client.key_id for client in clients}) == 1
            and all(self.lockout_results.values())
            and recorder.get_time() > next(deliveries)["t"] + self.IDLE_INTERVAL_S
        )

    async def drain_messages(self) -> None:
        """A last reading from each controller starts any refill that is still due."""
        for controller in self.mesh.controllers:
            self.send_reading(controller)
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline:
            await asyncio.sleep(1)
            if self.is_settled():
                break
        for client in self.mesh.clients.values():
            client.retry_commands()
            for controller, message_id in client.valve_commands:
                client.request_valve_outcome(controller, message_id)
            for controller in dict(client.valve_commands):
                client.request_valve_position(controller)
            await asyncio.wait_for(client.request_stored_state().wait(), DRAIN_TIMEOUT_S)
