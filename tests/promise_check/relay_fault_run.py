"""Lost relays, restarted pumps and rotations in a sparse lattice.

No disk is lost, so no exemption applies to any message between honest nodes. Every restart corrupts
page headers.
"""

import asyncio
import math
import time

from fault_run import SAMPLE_INTERVAL_S, FaultRun
from process_mesh import BLOCK_STEP_COUNT, LATTICE_SPACING_M, PUMPS

FORMATION_S = 10
ROUTE_TIMEOUT_S = 30
RELAY_OUTAGE_S = 12
COMMAND_BURST_COUNT = 3
# Fills more than two flash pages, and exceeds the 4 early messages of a session.
READING_BURST_COUNT = 40
MAX_THIEF_COUNT = 4


class RelayFaultRun(FaultRun):
    async def inject_faults(self) -> None:
        await asyncio.sleep(FORMATION_S)
        end_time = time.monotonic() + self.duration_s
        episodes = [
            self.kill_relay,
            self.revoke_behind_lost_relay,
            self.restart_pump,
            self.rotate_during_handshakes,
            self.kill_relay,
            self.revoke_relay,
        ]
        while time.monotonic() < end_time:
            for run_episode in self.generator.sample(episodes, len(episodes)):
                await run_episode(self.generator.choice(PUMPS))
                await asyncio.sleep(self.generator.uniform(2, 6))

    def list_controllers(self, pump: int) -> list[int]:
        return [n for n, own in self.mesh.pumps.items() if own == pump and n not in self.thieves]

    def list_relays(self, controller: int) -> list[int]:
        """Follows the last sampled next hops from `controller` towards its pump."""
        pump, path = self.mesh.pumps[controller], [controller]
        while (node := self.mesh.clients[path[-1]].next_hops.get(pump, pump)) not in (pump, *path):
            path.append(node)
        return [node for node in path[1:] if node not in PUMPS and node not in self.thieves]

    async def choose_relay(self, pump: int) -> tuple[int, list[int]]:
        """Returns a relay, weighted by its use, and the controllers whose routes cross it.

        Waits for a route, because a pump's restart withdraws all of them for a few seconds.
        """
        async with asyncio.timeout(ROUTE_TIMEOUT_S):
            while True:
                routes = {node: self.list_relays(node) for node in self.list_controllers(pump)}
                if candidates := [node for relays in routes.values() for node in relays]:
                    relay = self.generator.choice(candidates)
                    return relay, [node for node, relays in routes.items() if relay in relays]
                await asyncio.sleep(SAMPLE_INTERVAL_S)

    def may_revoke(self, node: int) -> bool:
        """Thieves that are over a block apart, and not at corners, leave the lattice connected."""
        positions, block_m = self.mesh.positions, BLOCK_STEP_COUNT * LATTICE_SPACING_M
        return (
            len(self.thieves) < MAX_THIEF_COUNT
            and any(coordinate % block_m for coordinate in positions[node])
            and all(math.dist(positions[node], positions[n]) > 1.3 * block_m for n in self.thieves)
        )

    def send_commands(self, controllers: list[int]) -> None:
        for controller in controllers:
            for _ in range(COMMAND_BURST_COUNT):
                self.send_command(controller)
            self.send_valve_command(controller)

    async def revoke_first_eligible(self, candidates: list[int], via: int) -> None:
        if thief := next(filter(self.may_revoke, candidates), None):
            self.thieves.append(thief)
            await self.mesh.submit_order([thief], via)
            self.send_reading(thief)

    async def kill_relay(self, pump: int) -> None:
        relay, controllers = await self.choose_relay(pump)
        await self.mesh.kill_node(relay)
        self.send_commands(controllers)
        await asyncio.sleep(RELAY_OUTAGE_S)
        await self.mesh.start_node(relay, "headers")

    async def revoke_behind_lost_relay(self, pump: int) -> None:
        """The pump holds stuck packets for the thief."""
        relay, controllers = await self.choose_relay(pump)
        await self.mesh.kill_node(relay)
        self.send_commands(controllers)
        await asyncio.sleep(self.generator.uniform(0, 2))
        await self.revoke_first_eligible(self.generator.sample(controllers, len(controllers)), pump)
        await asyncio.sleep(RELAY_OUTAGE_S)
        await self.mesh.start_node(relay, "headers")

    async def revoke_relay(self, pump: int) -> None:
        relay, controllers = await self.choose_relay(pump)
        self.send_commands([relay, *controllers])
        await self.revoke_first_eligible([relay], self.generator.choice([pump, *controllers]))
        self.send_commands(controllers)

    async def restart_pump(self, pump: int) -> None:
        """The pump has commands in flight, and then new ones without reverse paths."""
        controllers = self.generator.sample(self.list_controllers(pump), 8)
        self.send_commands(controllers[:5])
        await self.mesh.restart_node(pump, self.generator.choice((0, 3)), "headers")
        self.send_commands(controllers[3:])

    async def rotate_during_handshakes(self, pump: int) -> None:
        """Controllers with a backlog open sessions while their pump is one state behind."""
        controllers = self.generator.sample(self.list_controllers(pump), 3)
        await self.mesh.kill_node(pump)
        for controller in controllers:
            for _ in range(READING_BURST_COUNT):
                self.send_reading(controller)
        await asyncio.sleep(0.5)
        await asyncio.gather(*(self.mesh.restart_node(n, 0, "headers") for n in controllers))
        await self.mesh.submit_order([], controllers[0])
        await self.mesh.start_node(pump, "headers")
        for _ in range(2):
            await asyncio.sleep(self.generator.uniform(0, 2))
            await self.mesh.submit_order([], self.generator.choice(controllers))
