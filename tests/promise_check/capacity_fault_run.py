"""Full disks, full inboxes and full outboxes, with orders and kills. No disk is lost."""

import asyncio
import random

from fault_run import FaultRun
from process_mesh import ProcessMesh

FLASH_BYTES = 512 * 1024
# Each exceeds the limit in docs/storage.md or docs/transport.md.
INBOX_BURST_COUNT = 200
OUTBOX_BURST_COUNT = 1500
STALL_TIMEOUT_S = 60
# An open that follows a boot by less than the upward latency can count as earlier.
BARRIER_MARGIN_S = 3


class CapacityFaultRun(FaultRun):
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        # Only the episodes command these valves, so no other command explains a position.
        self.reserved = generator.sample(mesh.controllers, len(mesh.controllers) // 4)
        self.commanded = [node for node in mesh.controllers if node not in self.reserved]

    async def inject_faults(self) -> None:
        await self.run_episodes(
            self.fill_pump_disk, self.fill_controller_disks, self.fill_inbox, self.overload_pump
        )

    async def fill_pump_disk(self) -> None:
        controller = self.generator.choice(self.reserved)
        await self.fill_disks([self.mesh.pumps[controller]], controller)

    async def fill_controller_disks(self) -> None:
        controller = self.generator.choice(self.reserved)
        await self.fill_disks([controller, *self.generator.sample(self.commanded, 2)], controller)

    async def fill_disks(self, nodes: list[int], controller: int) -> None:
        """A close and an order arrive meanwhile. Some nodes are killed before their disks work."""
        await self.open_valve(controller)
        for node in nodes:
            limits = 0, self.generator.randrange(FLASH_BYTES), FLASH_BYTES
            self.mesh.fill_disk(node, self.generator.choice(limits))
        await asyncio.sleep(self.generator.uniform(0, 5))
        await self.close_valve(controller)
        await self.mesh.submit_order(self.choose_thieves(), self.choose_controller(nodes))
        await asyncio.sleep(self.generator.uniform(1, 25))
        for node in nodes:
            if self.generator.random() < 0.4:
                await self.mesh.restart_node(node, 0, "keep")
            self.mesh.free_disk(node)

    async def fill_inbox(self) -> None:
        controller = self.generator.choice(self.reserved)
        pump, client = self.mesh.get_pump_client(controller), self.mesh.clients[controller]
        client.marks_read = False
        await self.mesh.restart_node(controller, 0, "keep")
        self.mesh.record_fault("fill_inbox", [controller])
        await asyncio.sleep(BARRIER_MARGIN_S)
        await self.open_valve(controller)
        for _ in range(INBOX_BURST_COUNT):
            pump.send_message(controller)
        await asyncio.sleep(self.generator.choice((1, 20)))
        await self.close_valve(controller)
        await self.mesh.restart_node(self.generator.choice((controller, pump.node)), 1, "keep")
        await asyncio.sleep(15)
        await client.request_stored_state().wait()
        self.mesh.record_fault("free_inbox", [controller])
        client.marks_read = True
        await self.mesh.restart_node(controller, 0, "keep")

    async def overload_pump(self) -> None:
        """Outboxes overflow in both directions, and their backlogs must drain without a stall."""
        controllers = self.generator.sample(self.reserved, 3)
        pump = self.mesh.get_pump_client(controllers[0])
        senders = [pump, *(self.mesh.clients[node] for node in controllers)]
        self.mesh.record_fault("overload", [pump.node])
        for _ in range(OUTBOX_BURST_COUNT):
            self.send_command(controllers[0])
            for controller in controllers:
                self.send_reading(controller)
        await asyncio.sleep(5)
        await self.mesh.submit_order(self.choose_thieves(), self.choose_controller())
        await self.mesh.restart_node(self.generator.choice(senders).node, 1, "keep")

        def count_pending() -> int:
            return sum(len(sender.pending) for sender in senders)

        while (previous_count := count_pending()) > INBOX_BURST_COUNT and await self.wait_until(
            lambda: count_pending() < previous_count, STALL_TIMEOUT_S, "traffic_flows", pump.node
        ):
            pass
        self.mesh.record_fault("end_overload", [pump.node])
