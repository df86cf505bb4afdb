"""The Cortex-M4 images of $FIELDMESH_FIRMWARE_DIR in QEMU, as members of a LocalMesh."""

import base64
import os
from contextlib import ExitStack, closing
from pathlib import Path

from conftest import REPOSITORY_ROOT
from support.local_mesh import LocalMesh, wait_until
from support.serial_line import MediumAdapter, Terminal, encode_packet

FIRMWARE_DIRECTORY = Path(
    os.environ.get("FIELDMESH_FIRMWARE_DIR", REPOSITORY_ROOT / "build/firmware/bin")
).resolve()
DATA_BYTES = 512 * 1024
PROGRAM_OFFSET = 1024 * 1024
CODE_BYTES = 384 * 1024
UPDATE_OFFSET = 2 * 1024 * 1024
PSRAM_BYTES = 16 * 1024 * 1024


def get_emulator_command(image_name: str) -> list[object]:
    return [
        *("qemu-system-arm", "-machine", "mps2-an386", "-nodefaults", "-display", "none"),
        *("-semihosting", "-kernel", FIRMWARE_DIRECTORY / f"{image_name}.elf"),
    ]


class EmulatedController:
    """mps2_controller.elf, with the identity of `node_id` and a flash that outlives its boots."""

    def __init__(self, mesh: LocalMesh, node_id: int) -> None:
        self.mesh = mesh
        self.directory = mesh.directory / f"board_{node_id}"
        self.directory.mkdir()
        self.image_name = "mps2_controller"
        self.power = mesh.resources.enter_context(ExitStack())
        text = (mesh.network / f"identities/{node_id}.identity").read_text()
        identity = base64.b64decode(text.split(":")[1])[1:-4]
        with open(self.directory / "flash.bin", "wb") as flash:
            flash.write(b"\xff" * DATA_BYTES + bytes([len(identity)]) + identity)
            flash.truncate(PSRAM_BYTES)

    def write_flash(self, offset: int, data: bytes) -> None:
        with open(self.directory / "flash.bin", "r+b") as flash:
            flash.seek(offset)
            flash.write(data)

    def program_image(self, manifest: bytes, code: bytes) -> None:
        """As a factory does. From then on, the bootloader starts the board."""
        self.image_name = "mps2_bootloader"
        self.write_flash(PROGRAM_OFFSET, b"\xff" * (2 * 1024 * 1024))
        self.write_flash(PROGRAM_OFFSET, code)
        self.write_flash(PROGRAM_OFFSET + CODE_BYTES, manifest)

    def power_on(self) -> None:
        adapter = MediumAdapter(self.directory / "radio.tty", self.mesh.medium_address)
        self.power.callback(adapter.close)
        self.sensor = self.power.enter_context(closing(Terminal(self.directory / "sensor.tty")))
        with open(self.directory / "events.txt", "w") as events:
            self.process = self.mesh.start_process(
                *get_emulator_command(self.image_name),
                *("-object", "memory-backend-file,id=flash,mem-path=flash.bin,size=16M,share=on"),
                *("-machine", "memory-backend=flash"),
                cwd=self.directory,
                stderr=events,
            )
        self.power.callback(self.process.wait)
        self.power.callback(self.process.kill)

    def cut_power(self) -> None:
        self.power.close()

    def take_reading(self, reading: bytes) -> None:
        self.sensor.write_bytes(encode_packet(reading))

    def read_events(self, prefix: str = "") -> list[str]:
        """Returns this boot's complete lines that start with `prefix`."""
        *lines, _ = (self.directory / "events.txt").read_text().split("\n")
        assert not any(line.startswith("error") for line in lines), lines[-5:]
        return [line for line in lines if line.startswith(prefix)]

    def wait_for_event(self, prefix: str, count: int = 1) -> str:
        """Returns line number `count` of those that start with `prefix`."""
        return wait_until(lambda: self.read_events(prefix)[count - 1:])[0]
