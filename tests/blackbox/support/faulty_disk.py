"""Runs a node on the disk of tests/daemon/preload/faulty_disk.cpp."""

import os
import shutil
import signal
from unittest.mock import patch

from conftest import REPOSITORY_ROOT
from support.local_mesh import LocalMesh

MIB = 1 << 20
LIBRARY_PATH = REPOSITORY_ROOT / "build/release/test_bin/libfaulty_disk.so"


class FaultyDisk:
    def __init__(self, mesh: LocalMesh, node_id: int, subdirectory: str = "") -> None:
        self.mesh = mesh
        self.node_id = node_id
        self.directory = mesh.get_data_directory(node_id).resolve() / subdirectory
        self.control_directory = self.directory.with_suffix(".disk")
        (self.control_directory / "durable").mkdir(parents=True)

    def get_environment(self) -> dict[str, str]:
        assert LIBRARY_PATH.exists()
        return {"LD_PRELOAD": str(LIBRARY_PATH), "FIELDMESH_FAULTY_DIRECTORY": str(self.directory)}

    def start_node(self) -> None:
        with patch.dict(os.environ, self.get_environment()):
            self.mesh.start_nodes(self.node_id)

    def restart_node(self, stop_signal: int = signal.SIGKILL) -> None:
        self.mesh.stop_node(self.node_id, stop_signal)
        self.start_node()

    def write_control_file(self, name: str, text: str) -> None:
        temporary_path = self.control_directory / "new"
        temporary_path.write_text(text)
        temporary_path.replace(self.control_directory / name)

    def set_capacity(self, byte_count: int) -> None:
        self.write_control_file("capacity", str(byte_count))

    def set_full_disk_delay(self, delay_s: float) -> None:
        self.write_control_file("full_delay", str(round(delay_s * 1e6)))

    def fail_syncs(self, file_suffix: str, is_fatal: bool = False, skipped_count: int = 0) -> None:
        self.write_control_file("skip_syncs", str(skipped_count))
        if is_fatal:
            self.write_control_file("kill", "")
        self.write_control_file("fail_sync", file_suffix)

    def clear_faults(self) -> None:
        for name in ("capacity", "fail_sync", "fail_unlink", "kill"):
            (self.control_directory / name).unlink(missing_ok=True)

    def track_durable_contents(self) -> None:
        """Restarts the node on this disk. cut_power() requires it."""
        self.mesh.stop_node(self.node_id, signal.SIGTERM)
        for name in ("flash.bin", "station.db", "station.db-wal"):
            if (self.directory / name).exists():
                shutil.copy(self.directory / name, self.control_directory / "durable")
        self.start_node()

    def mark_unsynced(self, name: str) -> None:
        """Treats the file as a fresh copy, of which nothing is durable before its next sync."""
        (self.control_directory / "durable" / name).write_bytes(b"")
        (self.control_directory / "unsynced").mkdir(exist_ok=True)
        (self.control_directory / "unsynced" / name).touch()

    def cut_power(self) -> None:
        """Restarts the node with only what it has synced."""
        self.mesh.stop_node(self.node_id)
        for path in (self.control_directory / "durable").iterdir():
            (self.directory / path.name).write_bytes(path.read_bytes())
        self.start_node()
