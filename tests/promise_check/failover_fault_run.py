"""Pump outages that outlast the failover timeout, settings across lost disks, and a duty key."""

import asyncio
import itertools
import random
from functools import partial

from fault_run import FaultRun
from history import ADOPTION_DEADLINE_S, Event
from liveness_checks import DELIVERY_DEADLINE_S, RECONNECTION_EXTENSION_S
from process_mesh import PUMPS, ProcessMesh

FAILOVER_DEADLINE_S = 120
BUSY_WEIGHTS = (12, 6, 3)
SETTING_NAMES = ("reading_interval_s", "dry_percent", "wet_percent")
DISKS = ("keep", "snapshot", "empty")


class FailoverFaultRun(FaultRun):
    # Covers the pauses and retries of a backfill.
    IDLE_INTERVAL_S = 30

    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        # Only the episodes command these valves, so no other command explains a position.
        self.reserved = {pump: generator.choice(mesh.list_controllers(pump)) for pump in PUMPS}
        self.commanded = [node for node in mesh.controllers if node not in self.reserved.values()]
        self.weights = dict(zip(generator.sample(self.commanded, len(BUSY_WEIGHTS)), BUSY_WEIGHTS))
        self.settings: dict[int, dict[str, int]] = {node: {} for node in mesh.controllers}
        self.setting_values = itertools.count(1)

    async def inject_faults(self) -> None:
        await self.mesh.delegate_duty_key(self.choose_controller())
        for node in self.mesh.clients:
            await self.mesh.take_snapshot(node)
        await self.run_episodes(
            partial(self.close_at_standby, outlasts_failover=False),
            partial(self.close_at_standby, outlasts_failover=True),
            self.lose_settings,
            self.revoke_with_duty_key,
        )
        await self.wait_for_settings()

    async def wait_for_result(
        self, node: int, request: Event, expected: Event, timeout_s: float, promise: str
    ) -> None:
        """Repeats `request` at `node` until its result has the members of `expected`.

        A set in `expected` matches any list that contains it.
        """
        result: Event = {}

        def has_expected_result() -> bool:
            self.mesh.clients[node].write_request(handler=result.update, **request)
            return all(
                value <= set(result.get(name, ())) if isinstance(value, set)
                else value == result.get(name)
                for name, value in expected.items()
            )

        await self.wait_until(has_expected_result, timeout_s, promise, node)

    async def close_at_standby(self, outlasts_failover: bool) -> None:
        """With `outlasts_failover`, the standby is cut off until the controller has returned."""
        mesh = self.mesh
        pump, standby = self.generator.sample(PUMPS, 2)
        controller = self.reserved[pump]
        await self.wait_for_settings()  # A lost disk may lose a change that is still pending.
        await self.open_valve(controller)
        await mesh.kill_node(pump)
        request = {"method": "controllers", "standby": True}
        expected = {"controllers": set(self.list_honest_controllers())}
        await self.wait_for_result(standby, request, expected, FAILOVER_DEADLINE_S, "failover")
        if outlasts_failover:
            await mesh.cut_links([standby])
        commands = self.valves.commands[standby]
        first_index = len(commands)
        self.valves.send_request(mesh.clients[standby], "close", controller)

        def is_accepted() -> bool:
            return any(node == controller for node, _ in commands[first_index:])

        await self.wait_until(is_accepted, DELIVERY_DEADLINE_S, "availability", standby)
        if outlasts_failover:
            await mesh.start_node(pump, "keep")  # A lost disk would close the valve too.
            await mesh.restart_node(standby, self.generator.uniform(20, 40), "keep")
            await mesh.heal_links()
        await self.wait_for_valve(controller, is_open=False, timeout_s=RECONNECTION_EXTENSION_S)
        if not outlasts_failover:
            await mesh.start_node(pump, self.generator.choice(DISKS))

    def list_honest_controllers(self) -> list[int]:
        return [node for node in self.mesh.controllers if node not in self.thieves]

    def change_setting(self, controller: int) -> None:
        name, value = self.generator.choice(SETTING_NAMES), next(self.setting_values)
        self.settings[controller][name] = value
        if self.generator.random() < 0.25:
            del self.settings[controller][name]
        text = f"{name}={self.settings[controller].get(name, '')}"
        self.mesh.get_pump_client(controller).write_request(
            "config_set", lambda result: None, controllers=str(controller), settings=text
        )

    async def wait_for_settings(self) -> None:
        """Each controller has every change. No later fault loses both copies at once."""
        for controller in self.list_honest_controllers():
            request, expected = {"method": "config_show"}, {"settings": self.settings[controller]}
            await self.wait_for_result(
                controller, request, expected, RECONNECTION_EXTENSION_S, "settings"
            )

    async def lose_settings(self) -> None:
        """A controller loses its disk while a change is on its way."""
        for controller in self.list_honest_controllers():
            self.change_setting(controller)
        for _ in range(3):
            controller = self.choose_controller()
            self.change_setting(controller)
            await asyncio.sleep(self.generator.choice((0, 0.2, 2)))
            await self.mesh.restart_node(controller, 1, self.generator.choice(DISKS))
        await self.wait_for_settings()

    async def revoke_with_duty_key(self) -> None:
        """A pump that misses the order returns, and the root takes the order over from it."""
        mesh, pump = self.mesh, self.generator.choice(PUMPS)
        if not (thieves := self.choose_thieves()):
            return
        await self.wait_for_settings()
        await mesh.kill_node(pump)
        await mesh.submit_duty_order(thieves, self.choose_controller())
        await mesh.start_node(pump, self.generator.choice(DISKS))
        request = {"method": "status"}
        expected = {"revoked_count": len(self.thieves), "reconciled": True, "quarantined": False}
        await self.wait_for_result(pump, request, expected, ADOPTION_DEADLINE_S, "adoption")
        await mesh.take_over_duty_orders(thieves, pump)
