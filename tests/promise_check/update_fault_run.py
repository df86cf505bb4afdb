"""Images and activations that spread during the concurrent faults of a mixed run."""

import asyncio
import hashlib
import itertools
import random
from collections import Counter
from functools import partial

from fault_run import FORMATION_S, STATION_INTERVAL_S
from history import ADOPTION_DEADLINE_S, Event
from installer import BOARD, read_installations
from liveness_checks import RECONNECTION_EXTENSION_S
from mixed_fault_run import MixedFaultRun
from process_mesh import PUMPS, ProcessMesh

IMAGE_BYTES = (1, 30_000, 120_000)
# An activation's delay of 20 s, a close and the installer.
INSTALLATION_TIMEOUT_S = RECONNECTION_EXTENSION_S


class UpdateFaultRun(MixedFaultRun):
    def __init__(self, mesh: ProcessMesh, generator: random.Random, duration_s: float) -> None:
        super().__init__(mesh, generator, duration_s)
        self.serials = itertools.count(1)
        self.image_serial = 0
        self.statuses: dict[int, Event] = {}
        self.progress: dict[int, Event] = {}

    async def inject_faults(self) -> None:
        for node in (*PUMPS, *self.victims):
            await self.take_snapshot(node)
        await asyncio.sleep(FORMATION_S)
        await self.stage_image()
        await self.revoke_thief()
        await self.inject_concurrent_faults(
            self.duration_s, self.change_assignments(), self.change_updates()
        )
        await self.finish_update()

    async def revoke_thief(self) -> None:
        """It keeps running, and must get no part of a later image."""
        self.thieves.append(self.thief)
        await self.mesh.submit_order([self.thief], self.via)
        for node in self.list_honest_nodes():
            client = self.mesh.clients[node]
            await self.wait_until(lambda: client.epoch > 0, ADOPTION_DEADLINE_S, "adoption", node)
        for node in (*PUMPS, *self.victims):  # No old disk lacks the revocation.
            await self.take_snapshot(node)

    def list_honest_nodes(self) -> list[int]:
        return [node for node in self.mesh.clients if node not in self.thieves]

    async def change_updates(self) -> None:
        async def change_update() -> None:
            changes = self.stage_image, self.activate_image, self.cancel_image
            weights = (3, 6, 1) if self.image_serial else (1, 0, 0)
            await self.generator.choices(changes, weights)[0]()

        await self.repeat_fault(change_update, 40)

    async def stage_file(self, kind: str, *arguments: object, **fields: object) -> int:
        """Signs the file with `arguments`, hands it to a node, and returns its serial."""
        mesh, serial = self.mesh, next(self.serials)
        path = f"{serial}.update"
        await mesh.run_command("firmware", *arguments, "--serial", serial, "--output", path)
        mesh.recorder.record_event("update_file", kind=kind, serial=serial, **fields)
        directory = mesh.get_data_directory(self.via)
        await mesh.run_command("firmware", "stage", path, "--socket", directory)
        return serial

    async def stage_image(self) -> None:
        code = self.generator.randbytes(self.generator.choice(IMAGE_BYTES))
        (self.mesh.directory / "code.bin").write_bytes(code)
        digest = hashlib.sha256(code).hexdigest()
        version = f"v{self.generator.getrandbits(32)}"
        arguments = "sign", "code.bin", "--board", BOARD, "--version", version
        self.image_serial = await self.stage_file(
            "image", *arguments, digest=digest, version=version
        )

    async def activate_image(self, selects_all: bool = False) -> None:
        nodes = self.list_honest_nodes()
        nodes = nodes if selects_all else self.generator.sample(nodes, len(nodes) // 2)
        options = ["--all"] if selects_all else [f"--device={node}" for node in nodes]
        arguments = "activate", f"{self.image_serial}.update", *options
        await self.stage_file("activation", *arguments, image=self.image_serial, nodes=nodes)

    async def cancel_image(self) -> None:
        await self.stage_file("cancellation", "cancel")
        self.image_serial = 0

    async def finish_update(self) -> None:
        """Every node installs the last image once its valve is closed, and its pump counts it."""
        if not self.image_serial:
            await self.stage_image()
        await self.activate_image(selects_all=True)
        for node in self.list_honest_nodes():

            def has_result() -> bool:
                if self.valves.is_open(node):
                    self.valves.send_request(self.mesh.get_pump_client(node), "close", node)
                status = self.statuses[node]
                is_final = status["state"] in ("running", "failed")
                return is_final and status["serial"] == self.image_serial

            await self.wait_until(has_result, INSTALLATION_TIMEOUT_S, "update_installed", node)
        for pump in PUMPS:
            has_counts = partial(self.has_true_counts, pump)
            await self.wait_until(has_counts, RECONNECTION_EXTENSION_S, "update_progress", pump)

    def has_true_counts(self, pump: int) -> bool:
        mesh = self.mesh
        mesh.clients[pump].write_request("firmware_progress", self.progress[pump].update)
        nodes = [node for node in self.list_honest_nodes() if mesh.current_pumps.get(node) == pump]
        counts = Counter(self.progress[pump].get("counts", {}))
        return +counts == Counter(self.statuses[node]["state"] for node in nodes)

    async def sample_nodes(self) -> None:
        async def sample_updates() -> None:
            self.progress = {pump: {} for pump in PUMPS}
            while True:
                for node, client in self.mesh.clients.items():
                    handler = partial(self.handle_status, node, self.mesh.recorder.get_time())
                    client.write_request("firmware_status", handler)
                await asyncio.sleep(STATION_INTERVAL_S / 4)

        await asyncio.gather(super().sample_nodes(), sample_updates())

    def handle_status(self, node: int, request_s: float, result: Event) -> None:
        image = result["image"] or {"serial": 0, "stored_bytes": 0}
        status = {"state": result["state"]} | {n: image[n] for n in ("serial", "stored_bytes")}
        status["activation"] = (result["activation"] or {"serial": 0})["serial"]
        if self.statuses.get(node) != status:
            self.statuses[node] = status
            self.mesh.clients[node].record_event("update_status", request_s=request_s, **status)

    async def record_final_state(self) -> None:
        recorder = self.mesh.recorder
        for run in read_installations(self.mesh.directory):
            time_s, end_us = recorder.get_time(run.pop("start_us")), run.pop("end_us")
            fields = {"end_s": recorder.get_time(end_us)} if end_us else {}
            recorder.record_event("installation", t=time_s, **run, **fields)
        await super().record_final_state()
