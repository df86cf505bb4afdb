"""Corrupt page headers in a mesh so small and busy that its message logs wrap. No disk is lost."""

import asyncio
import time

from fault_run import FaultRun
from process_mesh import PUMPS

ROTATION_INTERVAL_S = 1


class HeaderFaultRun(FaultRun):
    async def inject_faults(self) -> None:
        self.end_time = time.monotonic() + self.duration_s
        via, thief = self.generator.sample(self.mesh.controllers, 2)
        self.thieves.append(thief)
        await self.mesh.submit_order([thief], via)
        # Long outages of the pumps leave readings queued on many pages.
        await asyncio.gather(
            self.rotate_keys(via),
            *(self.restart_repeatedly(pump, 60, 15) for pump in PUMPS),
            *(self.restart_repeatedly(n, 15, 1) for n in self.mesh.controllers if n != via),
        )
        await self.mesh.restart_node(via, 0, "headers")

    async def rotate_keys(self, via: int) -> None:
        while time.monotonic() < self.end_time:
            await self.mesh.submit_order([], via)
            await asyncio.sleep(ROTATION_INTERVAL_S)

    async def restart_repeatedly(self, node: int, max_uptime_s: float, outage_s: float) -> None:
        while time.monotonic() < self.end_time:
            await asyncio.sleep(self.generator.uniform(0, max_uptime_s))
            await self.mesh.restart_node(node, outage_s, "headers")
