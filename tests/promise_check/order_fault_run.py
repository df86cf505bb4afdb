"""Nodes that die as they confirm an order, and controllers that move between failing pumps."""

import asyncio
import random

from fault_run import FaultRun
from process_mesh import PUMPS, ProcessMesh


class OrderFaultRun(FaultRun):
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        self.movable = generator.sample(mesh.controllers, len(mesh.controllers) // 3)
        # A move fails queued commands and closes the valve, so only the others get commands.
        self.commanded = [node for node in mesh.controllers if node not in self.movable]
        self.assigned_pump = generator.choice(PUMPS)

    async def inject_faults(self) -> None:
        await self.run_episodes(
            self.kill_order_holders,
            self.submit_to_isolated_node,
            self.move_from_dead_pump,
            self.restart_during_move,
        )

    async def kill_order_holders(self) -> None:
        """The holders restart without neighbours, so they can have the order only from flash."""
        revoked, via = self.choose_thieves(), self.choose_controller()
        holders = await self.mesh.submit_order(revoked, via)
        await self.mesh.kill_nodes_at_once([via, *holders])
        for holder in holders:
            await self.mesh.cut_links([holder])
            await self.mesh.start_node(holder, "keep")
            await self.mesh.clients[holder].request_stored_state().wait()
        await self.mesh.heal_links()
        await self.mesh.start_node(via, "empty")

    async def submit_to_isolated_node(self) -> None:
        """No neighbour can confirm the first order, and the farm cannot confirm the second."""
        revoked, isolated = self.choose_thieves(), self.generator.choice(self.movable)
        await self.mesh.cut_links([isolated])
        await self.mesh.submit_order([], isolated)
        await self.mesh.submit_order(revoked, self.choose_controller())
        await asyncio.sleep(10)
        await self.mesh.heal_links()

    async def move_to_other_pump(self) -> None:
        self.assigned_pump = PUMPS[self.assigned_pump == PUMPS[0]]
        await self.mesh.move_controllers(self.movable, self.assigned_pump, self.choose_controller())

    async def move_from_dead_pump(self) -> None:
        pump = self.assigned_pump
        await self.mesh.kill_node(pump)
        await asyncio.sleep(6)
        await self.move_to_other_pump()
        await asyncio.sleep(self.generator.choice((0, 10)))
        await self.mesh.start_node(pump, "headers")

    async def restart_during_move(self) -> None:
        absent, *restarted = self.generator.sample(self.movable, 4)
        await self.mesh.kill_node(absent)
        await self.move_to_other_pump()
        await asyncio.sleep(self.generator.uniform(0, 1))
        restarted.append(self.generator.choice(PUMPS))
        await asyncio.gather(*(self.mesh.restart_node(node, 1, "headers") for node in restarted))
        await self.mesh.start_node(absent, "headers")
