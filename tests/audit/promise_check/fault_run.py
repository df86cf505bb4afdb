"""The load and the faults of one run on real processes."""

import asyncio
import random
import time
from collections.abc import Callable

from process_mesh import PUMPS, ProcessMesh

SAMPLE_INTERVAL_S = 0.5
COMMANDS_PER_S = 4
VALVE_COMMANDS_PER_S = 2
DRAIN_TIMEOUT_S = 180
# Covers the receipt delay, so that a refill in progress shows a delivery.
IDLE_INTERVAL_S = 8
NODE_FAULTS = ("pause", "keep", "snapshot", "empty")


class FaultRun:
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        self.mesh = mesh
        self.generator = generator
        self.duration_s = duration_s
        shuffled = generator.sample(mesh.controllers, len(mesh.controllers))
        west = [node for node in shuffled if node in mesh.west_nodes]
        east = [node for node in shuffled if node not in mesh.west_nodes]
        self.west_via, self.east_via = west.pop(), east.pop()
        self.thieves = [west.pop(), west.pop(), east.pop()]
        # The other controllers keep their disks, so no exemption applies to their readings.
        self.disk_victims = self.thieves + (west + east)[::4]
        self.idle_victims = self.thieves + west + east

    async def run_faults(self, reading_interval_s: float) -> None:
        readings_per_s = len(self.mesh.controllers) / reading_interval_s
        for node in (*PUMPS, *self.disk_victims):
            await self.mesh.take_snapshot(node)
        async with asyncio.TaskGroup() as tasks:
            sampler = tasks.create_task(self.sample_nodes())
            load = [
                tasks.create_task(self.repeat_action(action, rate))
                for action, rate in (
                    (self.send_reading, readings_per_s),
                    (self.send_command, COMMANDS_PER_S),
                    (self.send_valve_command, VALVE_COMMANDS_PER_S),
                )
            ]
            worker_count = 1 + len(self.mesh.controllers) // 20
            await asyncio.gather(
                self.run_orders(),
                *(self.fail_pump(pump) for pump in PUMPS),
                *(self.fail_controllers() for _ in range(worker_count)),
            )
            for task in load:
                task.cancel()
            await self.drain_messages()
            sampler.cancel()

    async def repeat_action(self, action: Callable[[int], None], rate_per_s: float) -> None:
        due_time = time.monotonic()
        while True:
            due_time += self.generator.expovariate(rate_per_s)
            await asyncio.sleep(due_time - time.monotonic())
            action(self.generator.choice(self.mesh.controllers))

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

    async def run_orders(self) -> None:
        await asyncio.sleep(0.15 * self.duration_s)
        await self.mesh.submit_order([self.thieves[0]], self.east_via)
        await asyncio.sleep(0.2 * self.duration_s)
        await self.mesh.cut_links(self.mesh.west_nodes)
        await self.mesh.submit_order([self.thieves[1]], self.west_via)
        await self.mesh.submit_order([self.thieves[2]], self.east_via)
        await asyncio.sleep(0.25 * self.duration_s)
        await self.mesh.heal_links()
        await asyncio.sleep(0.3 * self.duration_s)
        await self.mesh.submit_order([], self.west_via)
        await self.mesh.restart_node(self.west_via, 1, "keep")

    async def apply_fault(self, node: int, fault: str) -> None:
        outage_s = self.generator.choice((0, 0.01, 0.06)) * self.duration_s
        if fault == "pause":
            await self.mesh.pause_node(node, outage_s + 1)
        else:
            await self.mesh.restart_node(node, outage_s, fault)

    async def fail_pump(self, pump: int) -> None:
        for fault in self.generator.sample(NODE_FAULTS, len(NODE_FAULTS)):
            await asyncio.sleep(self.generator.uniform(0, 0.2) * self.duration_s)
            if self.generator.random() < 0.7:
                await self.mesh.take_snapshot(pump)
            await asyncio.sleep(self.generator.uniform(0, 0.15) * self.duration_s)
            await self.apply_fault(pump, fault)

    async def fail_controllers(self) -> None:
        end_time = time.monotonic() + self.duration_s
        while time.monotonic() < end_time:
            await asyncio.sleep(self.generator.uniform(0, 2))
            node = self.idle_victims.pop(self.generator.randrange(len(self.idle_victims)))
            faults = NODE_FAULTS if node in self.disk_victims else NODE_FAULTS[:2]
            for _ in range(self.generator.choice((1, 1, 3))):
                if node in self.disk_victims and self.generator.random() < 0.4:
                    await self.mesh.take_snapshot(node)
                await asyncio.sleep(self.generator.uniform(0, 2))
                await self.apply_fault(node, self.generator.choice(faults))
            self.idle_victims.append(node)

    def is_settled(self) -> bool:
        clients = [client for node, client in self.mesh.clients.items() if node not in self.thieves]
        recorder = self.mesh.recorder
        deliveries = (event for event in reversed(recorder.events) if event["event"] == "deliver")
        return (
            not any(client.unsettled or client.queued_message_count for client in clients)
            and len({client.key_id for client in clients}) == 1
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
