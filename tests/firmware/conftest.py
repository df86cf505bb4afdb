"""Runs the test images of $FIELDMESH_FIRMWARE_DIR in QEMU, where each run takes the same path."""

import os
import subprocess
from pathlib import Path

import pytest

DEFAULT_DIRECTORY = Path(__file__).resolve().parents[2] / "build/firmware/bin"


@pytest.fixture(scope="session")
def image_directory():
    return Path(os.environ.get("FIELDMESH_FIRMWARE_DIR", DEFAULT_DIRECTORY))


@pytest.fixture(scope="session")
def run_image(image_directory):
    """Returns the fields of each output line of the image called `name`."""

    def run_emulator(name):
        image = image_directory / f"{name}.elf"
        result = subprocess.run(
            ["qemu-system-arm", "-machine", "mps2-an386", "-nodefaults", "-display", "none"]
            + ["-semihosting", "-icount", "shift=7,sleep=off", "-kernel", image],
            capture_output=True,
            text=True,
            timeout=600,
        )
        assert result.returncode == 0, result.stderr
        print(result.stderr)
        return [line.split() for line in result.stderr.splitlines()]

    return run_emulator
