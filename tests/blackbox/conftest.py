"""Fixtures for tests that run the built programs from $FIELDMESH_BIN_DIR."""

import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from support.local_mesh import PUMP, RELAY, ROSTER, SCENARIO, THIEF, LocalMesh
from support.local_station import LocalStation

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


@pytest.fixture(scope="session")
def provisioned_network(
    run_fieldmesh: RunFieldmesh, tmp_path_factory: pytest.TempPathFactory
) -> Path:
    """A directory with the scenario and identities of a LocalMesh, and three signed orders."""
    directory = tmp_path_factory.mktemp("network")
    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in (
        "authority init --authority own",
        "provision roster.csv --authority own --output identities",
        f"revoke {THIEF} --yes --authority own --output revoke.order",
        "rotate --authority own --output rotate.order",
        "authority init --authority foreign",
        "rotate --authority foreign --output foreign.order",
    ):
        run_fieldmesh(*command.split(), cwd=directory, env=environment)
    return directory


@pytest.fixture
def local_mesh(bin_directory: Path, provisioned_network: Path) -> Iterator[LocalMesh]:
    """A running medium. The nodes that the test leaves running must stop cleanly on SIGTERM."""
    with ExitStack() as resources:
        # pytest's tmp_path can be too long for a socket address.
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        mesh = LocalMesh(bin_directory, provisioned_network, directory, resources)
        yield mesh
        for node_id in list(mesh.nodes):
            assert mesh.stop_node(node_id, signal.SIGTERM) == 0


@pytest.fixture
def run_on_node(run_fieldmesh: RunFieldmesh, local_mesh: LocalMesh) -> RunFieldmesh:
    """As run_fieldmesh, against the node of `local_mesh` whose id is the first argument."""

    def run_command(
        node_id: int, *arguments: object, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        data_directory = local_mesh.get_data_directory(node_id)
        return run_fieldmesh(*arguments, "--socket", data_directory, **options)

    return run_command


@pytest.fixture
def station(local_mesh: LocalMesh) -> Iterator[LocalStation]:
    """Runs PUMP and RELAY. A server that the test leaves running must stop cleanly on SIGTERM."""
    local_mesh.start_nodes(PUMP, RELAY)
    local_station = LocalStation(local_mesh)
    yield local_station
    if local_station.process:
        local_station.stop_server()
