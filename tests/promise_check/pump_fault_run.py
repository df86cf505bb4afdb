"""Valves and commands across moves, and a stolen pump that a successor replaces."""

import asyncio
import random

from fault_run import FaultRun
from history import ADOPTION_DEADLINE_S
from process_mesh import PUMPS, ProcessMesh


class PumpFaultRun(FaultRun):
    # Covers the pauses and retries of a backfill.
    IDLE_INTERVAL_S = 30

    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, 0.7 * duration_s)
        # Only the episodes command these valves, so no other command explains a position.
        self.reserved = {pump: generator.choice(mesh.list_controllers(pump)) for pump in PUMPS}
        self.commanded = [node for node in mesh.controllers if node not in self.reserved.values()]

    async def inject_faults(self) -> None:
        await self.run_episodes(self.move_and_return, self.assign_and_return, self.cancel_commands)
        await self.replace_pump()

    async def wait_for_failsafe(self, pump: int) -> None:
        await self.wait_for_valve(self.reserved[pump], is_open=False, timeout_s=ADOPTION_DEADLINE_S)

    async def restart_nodes(self, pump: int) -> None:
        await asyncio.sleep(self.generator.uniform(0, 2))
        running = [node for node in self.commanded if self.mesh.clients[node].writer]
        nodes = pump, *self.generator.sample(running, 3)
        await asyncio.gather(*(self.mesh.restart_node(node, 1, "headers") for node in nodes))

    async def move_and_return(self) -> None:
        pump, other = self.generator.sample(PUMPS, 2)
        moved = sorted({self.reserved[pump], *self.mesh.list_controllers(pump)[::2]})
        for destination in other, pump:
            await self.open_valve(self.reserved[pump])
            await self.mesh.move_controllers(moved, destination, self.choose_controller())
            await self.wait_for_failsafe(pump)
            await self.restart_nodes(self.generator.choice(PUMPS))
            await asyncio.sleep(self.generator.choice((0, 10)))

    async def assign_and_return(self) -> None:
        pump, other = self.generator.sample(PUMPS, 2)
        await self.open_valve(self.reserved[pump])
        await self.mesh.kill_node(pump)
        await asyncio.sleep(5)
        await self.mesh.assign_controllers(pump, other, self.choose_controller())
        await self.wait_for_failsafe(pump)
        await self.open_valve(self.reserved[pump])
        await self.mesh.start_node(pump, "keep")
        await asyncio.sleep(self.generator.choice((0, 10)))
        await self.mesh.assign_controllers(pump, pump, self.choose_controller())
        await self.wait_for_failsafe(pump)

    async def cancel_commands(self) -> None:
        controller = self.choose_controller()
        await self.mesh.kill_node(controller)
        for _ in range(4):
            self.send_valve_command(controller)
            await asyncio.sleep(self.generator.uniform(0, 2))
        self.valves.send_request(self.mesh.get_pump_client(controller), "cancel", controller)
        await self.mesh.start_node(controller, "keep")

    async def replace_pump(self) -> None:
        """The revoked pump keeps running. Nodes restart while its successor is refilled."""
        pump = self.generator.choice(PUMPS)
        await self.open_valve(self.reserved[pump])
        absent = self.choose_controller()
        await self.mesh.kill_node(absent)
        self.thieves.append(pump)
        successor = await self.mesh.replace_pump(pump, self.choose_controller([absent]))
        await self.wait_for_failsafe(pump)
        await asyncio.sleep(self.generator.uniform(0, 30))
        await self.mesh.add_node(successor)
        await self.restart_nodes(successor)
        await self.mesh.start_node(absent, "keep")
        for _ in range(2):
            await asyncio.sleep(8)
            await self.restart_nodes(successor)
