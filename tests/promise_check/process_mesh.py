"""A mesh of fieldmeshd processes under `fieldmesh cluster up`, and the faults to apply to it."""

import asyncio
import base64
import json
import os
import random
import resource
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path
from typing import Any

from disk_copies import LoopDisk, copy_directory, overwrite_directory
from flash_corruption import corrupt_page_headers
from history import ADOPTION_DEADLINE_S, Event
from node_client import NodeClient, Recorder
from station_client import StationClient, parse_export

PUMPS = (1, 2)
BLOCKS = ("Even", "Odd")
ROW_COUNT = 4
# About half of the radio range, so that a few stopped nodes do not disconnect the others.
SPACING_M = 130
# A link spans one step of the lattice and rarely two, so the way around a block has 14 hops.
LATTICE_SPACING_M = 180
BLOCK_STEP_COUNT = 4
DUTY_KEY_LIMIT = 25
PASSPHRASE_VARIABLES = ("FIELDMESH_PASSPHRASE", "FIELDMESH_DUTY_PASSPHRASE")

Positions = dict[int, tuple[float, float]]


class CommandError(RuntimeError):
    def __init__(self, arguments: tuple[object, ...], output: str, errors: str) -> None:
        super().__init__(f"fieldmesh {arguments} failed: {errors}{output}")
        self.output = output


def create_strip(node_count: int, generator: random.Random) -> Positions:
    width_m = (node_count - len(PUMPS) - 1) // ROW_COUNT * SPACING_M
    positions = {1: (0.1 * width_m, 200.0), 2: (0.9 * width_m, 200.0)}
    for index in range(node_count - len(PUMPS)):
        x_m, y_m = (SPACING_M * n + generator.uniform(0, 30) for n in divmod(index, ROW_COUNT))
        positions[len(positions) + 1] = x_m, y_m
    return positions


def create_lattice() -> Positions:
    """Returns 63 nodes on the edges of 3 by 2 blocks, with a pump at each inner corner."""
    step = BLOCK_STEP_COUNT
    points = [(step, step), (2 * step, step)]
    points += [
        (x, y)
        for x in range(3 * step + 1)
        for y in range(2 * step + 1)
        if (x % step == 0 or y % step == 0) and (x, y) not in points
    ]
    return {
        node: (x * LATTICE_SPACING_M, y * LATTICE_SPACING_M)
        for node, (x, y) in enumerate(points, start=1)
    }


class ProcessMesh:
    def __init__(
        self, bin_directory: Path, directory: Path, positions: Positions, generator: random.Random
    ) -> None:
        self.program = bin_directory.resolve() / "fieldmesh"
        self.station_program = self.program.with_name("fieldmesh-station")
        self.directory = directory
        self.sites_path = directory / "identities/sites.json"
        self.positions = positions
        self.generator = generator
        self.recorder = Recorder()
        # Concurrent `cluster` commands fail, as do concurrent commands of the authority.
        self.cluster_lock, self.authority_lock = asyncio.Lock(), asyncio.Lock()
        self.controllers = [node for node in positions if node not in PUMPS]
        width_m = max(x_m for x_m, _ in positions.values())
        self.west_nodes = [node for node, (x_m, _) in positions.items() if x_m < width_m / 2]
        # One controller in five belongs to the distant pump, so a partition separates the two.
        self.pumps = {
            node: PUMPS[(node in self.west_nodes) == (node % 5 == 0)] for node in self.controllers
        }
        self.current_pumps = dict(self.pumps)
        self.successors: dict[int, int] = {}
        self.clients = {node: self.create_client(node) for node in self.positions}
        self.stations = {pump: self.create_station(pump) for pump in PUMPS}
        self.loop_disks: dict[int, LoopDisk] = {}
        self.snapshot_methods: dict[int, str] = {}
        self.backups: list[tuple[int, str]] = []  # Pump and directory.

    def create_station(self, pump: int) -> StationClient:
        return StationClient(self.station_program, self.sites_path, self.clients[pump])

    def create_client(self, node: int) -> NodeClient:
        return NodeClient(node, self.get_data_directory(node) / "node.sock", self.recorder)

    def get_pump_client(self, controller: int) -> NodeClient:
        return self.clients[self.current_pumps[controller]]

    def list_controllers(self, pump: int) -> list[int]:
        """Returns the controllers whose identities name `pump`."""
        return [node for node in self.controllers if self.pumps[node] == pump]

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"mesh/nodes/{node}"

    def get_last_backup(self, pump: int) -> str:
        return next(name for node, name in reversed(self.backups) if node == pump)

    def record_fault(self, action: str, nodes: list[int], **fields: object) -> Event:
        return self.recorder.record_event("fault", action=action, nodes=nodes, **fields)

    async def run_command(self, *arguments: object) -> str:
        lock = self.cluster_lock if arguments[0] == "cluster" else self.authority_lock
        async with nullcontext() if "--socket" in arguments else lock:
            return await self.run_program(self.program, *arguments)

    async def run_program(self, program: Path, *arguments: object) -> str:
        process = await asyncio.create_subprocess_exec(
            program,
            *map(str, arguments),
            cwd=self.directory,
            env=dict.fromkeys(PASSPHRASE_VARIABLES, "passphrase of the promise check"),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            output, errors = await process.communicate()
        finally:
            await process.wait()  # A cancelled command must end before the event loop does.
        if process.returncode != 0:
            raise CommandError(arguments, output.decode(), errors.decode())
        return output.decode().strip()

    async def start_mesh(self, power: str, uses_loop_disks: bool) -> None:
        rows = ["id,role,x_m,y_m,pump_id,block"]
        for node, (x_m, y_m) in self.positions.items():
            role, block = ("pump", "") if node in PUMPS else ("controller", BLOCKS[node % 2])
            rows.append(f"{node},{role},{x_m:.1f},{y_m:.1f},{self.pumps.get(node, '')},{block}")
        (self.directory / "roster.csv").write_text("\n".join(rows) + "\n")
        await self.run_command("authority", "init")
        await self.run_command("provision", "roster.csv")
        await self.run_command("cluster", "up", "--identities", "identities", "--power", power)
        if uses_loop_disks:
            await self.run_command("cluster", "down")
            for node in self.clients:
                shutil.rmtree(self.get_data_directory(node))
            for pump in PUMPS:
                self.mount_loop_disk(pump)
            await self.run_command("cluster", "up")
        for node in self.clients:
            await self.connect_node(node)

    def mount_loop_disk(self, pump: int) -> None:
        disk = self.loop_disks[pump] = LoopDisk(self.directory / f"disks/{pump}")
        (disk.mount_point / "data").mkdir()
        self.get_data_directory(pump).symlink_to(disk.mount_point / "data")

    async def connect_node(self, node: int) -> None:
        await self.clients[node].connect_socket()
        if node in self.stations and self.stations[node].process is None:
            await self.start_station(node)

    async def start_station(self, pump: int) -> None:
        await self.stations[pump].start_station(self.directory / f"mesh/logs/station{pump}.log")

    async def stop_mesh(self, output_directory: Path) -> None:
        """Keeps the logs, the data directories and the snapshots in `output_directory`."""
        for client in self.clients.values():
            client.expects_exit = True
        for station in self.stations.values():
            await station.stop_station()
        await self.run_command("cluster", "down")
        await asyncio.gather(*(c.reader_task for c in self.clients.values() if c.reader_task))
        for name in "mesh/logs", "mesh/nodes", "snapshots":
            if (source := self.directory / name).exists():
                copy_directory(source, output_directory / source.name)
        for disk in self.loop_disks.values():
            disk.unmount_image()

    async def take_snapshot(self, node: int, method: str = "copy") -> None:
        """`method` is copy, image or, for a pump, backup. It decides how the snapshot returns."""
        self.snapshot_methods[node] = method
        if method == "backup":
            name = f"backup{len(self.backups)}"
            self.record_fault("snapshot", [node], backup=name)
            directory = self.get_data_directory(node)
            await self.run_program(self.station_program, "backup", "-d", directory, name)
            self.backups.append((node, name))
            return
        process_id = self.clients[node].process_id
        self.record_fault("snapshot", [node])
        os.kill(process_id, signal.SIGSTOP)
        while "(stopped)" not in Path(f"/proc/{process_id}/status").read_text():
            await asyncio.sleep(0.001)
        if method == "image" and node in self.loop_disks:
            self.loop_disks[node].take_snapshot()
        else:
            copy_directory(self.get_data_directory(node), self.directory / f"snapshots/{node}")
        os.kill(process_id, signal.SIGCONT)

    async def restore_snapshot(self, node: int) -> None:
        directory = self.get_data_directory(node).resolve()
        snapshot = self.directory / f"snapshots/{node}"
        match self.snapshot_methods[node]:
            case "backup":
                arguments = "restore", "-d", directory, self.get_last_backup(node)
                await self.run_program(self.station_program, *arguments)
            case "image" if node in self.loop_disks:
                self.loop_disks[node].roll_back()
            case "image":
                overwrite_directory(snapshot, directory)
            case _:
                copy_directory(snapshot, directory)

    def fill_disk(self, node: int, limit_bytes: int) -> None:
        """The node's writes fail from the offset `limit_bytes` of each file on."""
        self.record_fault("fill_disk", [node], limit_bytes=limit_bytes)
        self.set_file_size_limit(node, limit_bytes)

    def free_disk(self, node: int) -> None:
        self.set_file_size_limit(node, resource.RLIM_INFINITY)
        self.record_fault("free_disk", [node])

    def set_file_size_limit(self, node: int, limit_bytes: int) -> None:
        limits = limit_bytes, resource.RLIM_INFINITY
        resource.prlimit(self.clients[node].process_id, resource.RLIMIT_FSIZE, limits)

    @asynccontextmanager
    async def suspend_node(self, node: int) -> AsyncIterator[None]:
        self.record_fault("pause", [node])
        os.kill(self.clients[node].process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.clients[node].process_id, signal.SIGCONT)
            self.record_fault("resume", [node])

    async def pause_node(self, node: int, duration_s: float) -> None:
        async with self.suspend_node(node):
            await asyncio.sleep(duration_s)

    async def restart_node(self, node: int, outage_s: float, disk: str) -> None:
        await self.kill_node(node)
        await asyncio.sleep(outage_s)
        await self.start_node(node, disk)

    async def kill_node(self, node: int) -> None:
        await self.kill_nodes_at_once([node])

    async def kill_nodes_at_once(self, nodes: list[int]) -> None:
        """Sends the signals itself, which is faster than starting `cluster stop`."""
        async with self.cluster_lock:  # `cluster start` fails if any node ends unexpectedly.
            signal_s = self.recorder.get_time()
            for node in nodes:
                self.clients[node].expects_exit = True
                os.kill(self.clients[node].process_id, signal.SIGKILL)
            await self.run_program(self.program, "cluster", "stop", *nodes)
        self.record_fault("kill", nodes, signal_s=signal_s)
        await asyncio.gather(*filter(None, (self.clients[node].reader_task for node in nodes)))

    async def start_node(self, node: int, disk: str) -> None:
        """`disk` is keep, snapshot, empty or headers. The checks read headers as keep."""
        client = self.clients[node]
        if disk == "headers":
            path = self.get_data_directory(node) / "flash.bin"
            header_count = corrupt_page_headers(path, self.generator)
            self.recorder.record_event("corruption", node=node, header_count=header_count)
            disk = "keep"
        if disk != "keep":
            client.inbox_position = {}
            client.stored_commands.clear()
            if node in self.stations:
                await self.stations[node].stop_station()
        if disk == "snapshot":
            await self.restore_snapshot(node)
        elif disk == "empty":
            directory = self.get_data_directory(node).resolve()
            shutil.rmtree(directory)
            directory.mkdir()
        if node in self.stations:
            self.install_site_list(node)
        fields = {"method": self.snapshot_methods[node]} if disk == "snapshot" else {}
        fault = self.record_fault(
            "restart", [node], disk=disk, rereads_inbox=disk != "keep", **fields
        )
        await self.run_command("cluster", "start", node)
        await self.connect_node(node)
        if client.is_pump:
            await client.wait_for_inbox()  # It reads a restored inbox again.
        fault["connected_s"] = self.recorder.get_time()

    def install_site_list(self, pump: int) -> None:
        """Replaces the file in one step, because it can be a link to the cluster's own list."""
        path = (self.get_data_directory(pump) / "sites.json").resolve()
        os.replace(shutil.copy(self.sites_path, path.with_suffix(".new")), path)

    async def record_export(self) -> None:
        """Exports all pumps and backups together."""
        backups = [name for _, name in self.backups]
        directories = [*map(self.get_data_directory, self.stations), *backups]
        options = [value for directory in directories for value in ("-d", directory)]
        text = await self.run_program(self.station_program, "export", *options)
        rows = parse_export(self.recorder, text)
        self.recorder.record_event("export", pumps=list(self.stations), backups=backups, rows=rows)

    async def submit_order(self, revoked: list[int], via: int) -> list[int]:
        """Signs a revocation, or a rotation if `revoked` is empty, and hands it to `via`."""
        arguments = ["revoke", "--yes", *revoked] if revoked else ["rotate"]
        order = await self.run_command(*arguments)
        return await self.hand_over_order(order, via, action=arguments[0], nodes=revoked)

    async def delegate_duty_key(self, via: int) -> None:
        arguments = "delegate", "--yes", "duty.key", "--limit", DUTY_KEY_LIMIT
        order = await self.run_command("authority", *arguments)
        await self.hand_over_order(order, via, action="delegate", nodes=[])

    async def submit_duty_order(self, revoked: list[int], via: int) -> None:
        order = await self.run_command("revoke", "--yes", "--duty-key", "duty.key", *revoked)
        await self.hand_over_order(order, via, action="revoke", nodes=revoked, duty_key=True)

    async def take_over_duty_orders(self, revoked: list[int], pump: int) -> None:
        """`revoked` are the ids that `pump` has from the duty key, and the root has not signed."""
        orders = await self.run_command("orders", "--socket", self.get_data_directory(pump))
        (self.directory / "orders.json").write_text(orders)
        order = await self.run_command("authority", "take-over", "--yes", "--orders", "orders.json")
        await self.hand_over_order(order, pump, action="take_over", nodes=revoked)

    async def move_controllers(self, controllers: list[int], pump: int, via: int) -> None:
        order = await self.run_command("move", "--yes", "--to", pump, *controllers)
        await self.hand_over_move(order, controllers, pump, via)

    async def assign_controllers(self, home_pump: int, pump: int, via: int) -> None:
        """Moves the controllers of `home_pump` to `pump`, or back if the two are equal."""
        destination = ["--back"] if pump == home_pump else ["--to", str(pump)]
        order = await self.run_command("move", "--yes", home_pump, *destination)
        await self.hand_over_move(order, self.list_controllers(home_pump), pump, via)

    async def hand_over_move(self, order: str, controllers: list[int], pump: int, via: int) -> None:
        """Commands go to the previous pump until `pump` has a new key."""
        key_id = self.clients[pump].key_id
        await self.hand_over_order(order, via, action="assign", nodes=controllers, pump_id=pump)
        async with asyncio.timeout(ADOPTION_DEADLINE_S):
            while self.clients[pump].key_id == key_id:
                await asyncio.sleep(0.05)
        self.current_pumps.update(dict.fromkeys(controllers, pump))

    async def replace_pump(self, pump: int, via: int) -> int:
        """Revokes `pump`, and returns its successor, which add_node() starts."""
        successor = max(self.clients) + 1
        order = await self.run_command("replace", "--yes", pump, "--with", successor)
        self.clients[successor] = self.create_client(successor)
        self.record_fault("kill", [successor])
        await self.hand_over_order(order, via, action="revoke", nodes=[pump], pump_id=successor)
        self.current_pumps |= {n: successor for n, own in self.current_pumps.items() if own == pump}
        self.successors[pump] = successor
        return successor

    async def add_node(self, node: int) -> None:
        fault = self.record_fault("restart", [node], disk="keep")
        await self.run_command("cluster", "add", f"identities/{node}.identity")
        self.stations[node] = self.create_station(node)
        await self.connect_node(node)
        fault["connected_s"] = self.recorder.get_time()

    async def hand_over_order(self, order: str, via: int, **fault: Any) -> list[int]:
        """Returns the neighbours of `via` that confirmed the order."""
        order_bytes = base64.b64decode(order.partition(":")[2])
        self.clients[via].submit_altered_order(order_bytes, is_duty_order="duty_key" in fault)
        request_s = self.recorder.record_event("fault", via=[via], **fault)["t"]
        try:
            output = await self.run_command(
                "submit", "--json", "--socket", self.get_data_directory(via), order
            )
        except CommandError as error:
            self.clients[via].record_event("submit_failure", reason=str(error))
            return []
        result = json.loads(output)
        self.clients[via].record_event(
            "submit_reply",
            request_s=request_s,
            revoked=fault["nodes"] if fault["action"] == "revoke" else [],
            epoch=result["epoch"],
            stored_by=result["stored_by"],
            **fault,
        )
        return list(result["stored_by"])

    async def query_lockout(self, pump: int) -> bool:
        """Records the answer, if the pump gives one, and returns whether it is positive."""
        options = "--sites", self.sites_path, "--socket", self.get_data_directory(pump)
        try:
            output = await self.run_command("lockout", "--json", *options)
        except CommandError as error:
            output = error.output
        answer, _ = json.JSONDecoder().raw_decode(output or "{}")
        if "answer" in answer:
            answer["revoked"] = [device["id"] for device in answer["revoked"]]
            self.clients[pump].record_event("lockout", **answer)
        return bool(answer.get("complete"))

    async def cut_links(self, nodes: list[int]) -> None:
        await self.run_command("cluster", "cut", *nodes)
        self.record_fault("partition", nodes)

    async def heal_links(self) -> None:
        request_s = self.recorder.get_time()
        await self.run_command("cluster", "heal")
        self.record_fault("heal", [], request_s=request_s)
