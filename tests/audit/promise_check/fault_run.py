"""The load of one run on real processes. A subclass injects the faults."""

import asyncio
import random
import time
from abc import ABC, abstractmethod
from collections.abc import Callable

from process_mesh import PUMPS, ProcessMesh

SAMPLE_INTERVAL_S = 0.5
COMMANDS_PER_S = 4
VALVE_COMMANDS_PER_S = 2
DRAIN_TIMEOUT_S = 180
# Covers the receipt delay, so that a refill in progress shows a delivery.
IDLE_INTERVAL_S = 8


class FaultRun(ABC):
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
        self.mesh.clients[self.mesh.pumps[controller]].send_message(controller)

    def send_valve_command(self, controller: int) -> None:
        pump = self.mesh.clients[self.mesh.pumps[controller]]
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
        while True:
            for client in self.mesh.clients.values():
                client.sample_state()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def sample_lockout(self, pump: int) -> None:
        while True:
            self.lockout_results[pump] = await self.mesh.query_lockout(pump)
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def is_settled(self) -> bool:
        clients = [client for node, client in self.mesh.clients.items() if node not in self.thieves]
        recorder = self.mesh.recorder
        deliveries = (event for event in reversed(recorder.events) if event["event"] == "deliver")
        return (
            not any(client.unsettled or client.queued_message_count for client in clients)
            and len({client.key_id for client in clients}) == 1
            and all(self.lockout_results.values())
            and recorder.get_time() > next(deliveries)["t"] + IDLE_INTERVAL_S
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
            await asyncio.wait_for(client.request_stored_state().wait(), DRAIN_TIMEOUT_S)
