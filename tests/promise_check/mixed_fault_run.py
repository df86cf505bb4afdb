"""Concurrent faults of every kind in a small mesh, where a few controllers send most readings."""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

from fault_run import FORMATION_S, FaultRun
from history import ADOPTION_DEADLINE_S
from process_mesh import PUMPS, ProcessMesh

BUSY_WEIGHTS = (12, 6, 3)
# More than an outbox holds, so that a lost pump disk leaves readings missing.
WRAPPING_READING_COUNT = 1400
BURST_STEP_COUNT = 14
DISKS = ("keep", "keep", "snapshot", "snapshot", "snapshot", "empty")


class MixedFaultRun(FaultRun):
    IDLE_INTERVAL_S = 12

    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        self.isolated_pump = generator.choice(PUMPS)
        by_distance = sorted(
            mesh.list_controllers(self.isolated_pump),
            key=lambda node: math.dist(mesh.positions[node], mesh.positions[self.isolated_pump]),
        )
        # Only the first episode commands these two.
        self.thief, self.neighbor = by_distance[:2]
        others = [node for node in mesh.controllers if node not in by_distance[:2]]
        generator.shuffle(others)
        # It takes the orders and never fails, so no order is lost with all its holders.
        self.via = others.pop()
        # Its valve gets no command, so that few valve reports blur its count of readings.
        self.counted, *self.commanded = others
        self.victims = others
        self.weights = dict(zip(self.commanded, BUSY_WEIGHTS)) | {self.counted: 6}
        self.locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.end_time = 0.0

    async def inject_faults(self) -> None:
        for node in (*PUMPS, *self.victims):
            await self.take_snapshot(node)
        await self.wrap_outbox(self.counted)
        await self.roll_back_isolated_pump()
        await self.inject_concurrent_faults(self.duration_s, self.change_assignments())
        if self.generator.random() < 0.5:
            await self.replace_pump()

    async def inject_concurrent_faults(self, duration_s: float, *others: Awaitable[None]) -> None:
        self.end_time = time.monotonic() + duration_s
        pumps = [pump for pump in self.mesh.stations if pump not in self.thieves]
        await asyncio.gather(
            *(self.repeat_fault(partial(self.fail_node, pump), 14) for pump in pumps),
            *(self.repeat_fault(self.fail_controller, 5) for _ in range(2)),
            self.repeat_fault(self.cut_nodes, 14),
            *others,
        )

    async def wrap_outbox(self, controller: int) -> None:
        for _ in range(BURST_STEP_COUNT):
            await asyncio.sleep(FORMATION_S / BURST_STEP_COUNT)
            for _ in range(WRAPPING_READING_COUNT // BURST_STEP_COUNT):
                self.send_reading(controller)

    async def repeat_fault(self, inject: Callable[[], Awaitable[None]], max_gap_s: float) -> None:
        while (delay_s := self.generator.uniform(0, max_gap_s)) < self.end_time - time.monotonic():
            await asyncio.sleep(delay_s)
            await inject()

    async def take_snapshot(self, node: int) -> None:
        is_pump = node in self.mesh.stations
        methods = ("copy", "image", "image", "backup") if is_pump else ("copy", "image")
        await self.mesh.take_snapshot(node, self.generator.choice(methods))

    async def roll_back_isolated_pump(self) -> None:
        """The pump returns from before a revocation, and hears only the thief and one controller.

        Neither has the order. The pump must close the second one's valve, and do nothing else.
        """
        mesh, pump = self.mesh, self.isolated_pump
        await self.open_valve(self.neighbor)
        await self.take_snapshot(pump)
        await mesh.cut_links([self.thief, self.neighbor])
        self.thieves.append(self.thief)
        client = mesh.clients[pump]
        epoch = client.epoch
        await mesh.submit_order([self.thief], self.via)
        await self.wait_until(lambda: client.epoch > epoch, ADOPTION_DEADLINE_S, "adoption", pump)
        await mesh.kill_node(pump)
        async with mesh.suspend_node(self.thief), mesh.suspend_node(self.neighbor):
            await mesh.heal_links()
            await mesh.cut_links([pump, self.thief, self.neighbor])
        await mesh.start_node(pump, "snapshot")
        self.valves.open_valve(client, self.thief)
        await self.close_valve(self.neighbor)
        for _ in range(4):
            self.send_reading(self.thief)
            await asyncio.sleep(1)
        await mesh.heal_links()

    async def fail_controller(self) -> None:
        weights = [self.weights.get(node, 1) for node in self.victims]
        await self.fail_node(*self.generator.choices(self.victims, weights))

    async def fail_node(self, node: int) -> None:
        """A command is often in flight at the fault, or at the snapshot."""
        generator = self.generator
        async with self.locks[node]:
            if generator.random() < 0.5:
                await self.send_commands_briefly(node)
                await self.take_snapshot(node)
                await asyncio.sleep(generator.uniform(0, 4))
            await self.send_commands_briefly(node)
            outage_s = generator.choice((0, 0, 1, 5))
            if generator.random() < 0.25:
                await self.mesh.pause_node(node, outage_s + 1)
            else:
                await self.mesh.kill_node(node)
                await asyncio.sleep(outage_s)
                await self.mesh.start_node(node, self.choose_disk(node))

    def choose_disk(self, node: int) -> str:
        return self.generator.choice(DISKS)

    async def send_commands_briefly(self, node: int) -> None:
        for controller in self.commanded:
            if node in (controller, self.mesh.current_pumps[controller]):
                self.send_valve_command(controller)
        await asyncio.sleep(self.generator.choice((0.005, 0.05, 0.2, 0.5)))

    async def cut_nodes(self) -> None:
        """Cuts off one controller, or one pump alone, so that the others stay connected."""
        await self.mesh.cut_links([self.generator.choice((*PUMPS, *self.weights))])
        await asyncio.sleep(self.generator.uniform(1, 8))
        await self.mesh.heal_links()

    async def change_assignments(self) -> None:
        """Either lends whole pumps and returns them, or moves some controllers to and fro."""
        mesh, generator = self.mesh, self.generator
        home_pump = generator.choice(PUMPS)
        pumps = [PUMPS[home_pump == PUMPS[0]], home_pump]
        movable = generator.sample(self.victims, len(self.victims) // 2)
        is_assignment = generator.random() < 0.5

        async def move_controllers() -> None:
            if is_assignment:
                await mesh.assign_controllers(home_pump, pumps[0], self.via)
            else:
                await mesh.move_controllers(movable, pumps[0], self.via)
            pumps.reverse()

        if generator.random() < 0.8:
            await self.repeat_fault(move_controllers, 25)
        if is_assignment and pumps[0] == home_pump:
            await move_controllers()

    async def replace_pump(self) -> None:
        """The revoked pump keeps running, and the faults continue while its successor is filled."""
        pump = self.generator.choice(PUMPS)
        self.thieves.append(pump)
        successor = await self.mesh.replace_pump(pump, self.via)
        await self.mesh.add_node(successor)
        await self.take_snapshot(successor)
        await self.inject_concurrent_faults(self.duration_s / 3)
