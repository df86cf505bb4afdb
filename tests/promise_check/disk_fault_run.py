"""Kills, pauses, lost disks and a partition with a revocation on each side, in a dense strip."""

import asyncio
import random
import time

from fault_run import FaultRun
from process_mesh import PUMPS, ProcessMesh

NODE_FAULTS = ("pause", "headers", "keep", "snapshot", "empty")


class DiskFaultRun(FaultRun):
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        shuffled = generator.sample(mesh.controllers, len(mesh.controllers))
        west = [node for node in shuffled if node in mesh.west_nodes]
        east = [node for node in shuffled if node not in mesh.west_nodes]
        self.west_via, self.east_via = west.pop(), east.pop()
        self.thieves = [west.pop(), west.pop(), east.pop()]
        # The other controllers keep their disks, so no exemption applies to their readings.
        self.disk_victims = self.thieves + (west + east)[::4]
        self.idle_victims = self.thieves + west + east

    async def inject_faults(self) -> None:
        for node in (*PUMPS, *self.disk_victims):
            await self.mesh.take_snapshot(node)
        worker_count = 1 + len(self.mesh.controllers) // 20
        await asyncio.gather(
            self.run_orders(),
            *(self.fail_pump(pump) for pump in PUMPS),
            *(self.fail_controllers() for _ in range(worker_count)),
        )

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
            faults = NODE_FAULTS if node in self.disk_victims else NODE_FAULTS[:3]
            for _ in range(self.generator.choice((1, 1, 3))):
                if node in self.disk_victims and self.generator.random() < 0.4:
                    await self.mesh.take_snapshot(node)
                await asyncio.sleep(self.generator.uniform(0, 2))
                await self.apply_fault(node, self.generator.choice(faults))
            self.idle_victims.append(node)
