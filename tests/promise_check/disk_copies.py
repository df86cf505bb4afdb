"""Copies a stopped node's data directory, and puts the copy back."""

import shutil
import subprocess
from pathlib import Path

IMAGE_SIZE = "1G"


def copy_directory(source: Path, destination: Path) -> None:
    """Replaces `destination`, so that each of its files is a new one."""
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock"))


def overwrite_directory(source: Path, destination: Path) -> None:
    """Keeps each inode, and does not touch a file whose contents are equal."""
    for path in sorted(destination.rglob("*"), reverse=True):
        if not (source / path.relative_to(destination)).exists():
            (path.rmdir if path.is_dir() else path.unlink)()
    for path in sorted(source.rglob("*")):
        target = destination / path.relative_to(source)
        if path.is_dir():
            target.mkdir(exist_ok=True)
        elif not target.exists() or target.read_bytes() != path.read_bytes():
            target.write_bytes(path.read_bytes())


class LoopDisk:
    """An ext4 file system in a file. No program can notice its rollback. Needs root."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self.image = mount_point.with_suffix(".image")
        self.snapshot = mount_point.with_suffix(".snapshot")
        mount_point.mkdir(parents=True)
        run_tool("mkfs.ext4", "-q", "-m", "0", self.image, IMAGE_SIZE)
        run_tool("mount", "-o", "loop", self.image, mount_point)

    def take_snapshot(self) -> None:
        run_tool("fsfreeze", "--freeze", self.mount_point)
        try:
            run_tool("cp", "--sparse=always", self.image, self.snapshot)
        finally:
            run_tool("fsfreeze", "--unfreeze", self.mount_point)

    def roll_back(self) -> None:
        self.unmount_image()
        self.image.unlink()
        run_tool("cp", "--sparse=always", self.snapshot, self.image)
        run_tool("mount", "-o", "loop", self.image, self.mount_point)

    def unmount_image(self) -> None:
        run_tool("umount", "--lazy", self.mount_point)


def run_tool(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)
