"""Fixtures for tests that run the built programs from $FIELDMESH_BIN_DIR."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]

RunFieldmesh = Callable[..., subprocess.CompletedProcess[str]]


@pytest.fixture(scope="session")
def bin_directory() -> Path:
    """The directory that holds fieldmesh and fieldmeshd."""
    default = REPOSITORY_ROOT / "build/release/bin"
    return Path(os.environ.get("FIELDMESH_BIN_DIR", default)).resolve()


@pytest.fixture(scope="session")
def run_fieldmesh(bin_directory: Path) -> RunFieldmesh:
    """Runs `fieldmesh` and asserts `expected_status`; `options` go to subprocess.run."""

    def run_command(
        *arguments: object, expected_status: int = 0, timeout: float = 120, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        command = [str(bin_directory / "fieldmesh"), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
        assert result.returncode == expected_status, f"{command}\n{result.stdout}{result.stderr}"
        return result

    return run_command
