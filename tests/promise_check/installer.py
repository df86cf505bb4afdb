"""Gives the daemons of `fieldmesh cluster` an installer that logs each of its runs."""

import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path

from history import Event

BOARD = "audit"
# It takes a second, so that faults interrupt it. The image is in the node's data directory.
INSTALLER_SCRIPT = """#!/bin/sh
line="$(basename "$(dirname "$1")") $2 $$ $(date +%s%6N)"
echo "start $line $(sha256sum < "$1" | cut -c -64)" >> {log}
sleep 1
echo "end $line $(date +%s%6N)" >> {log}
"""
DAEMON_SCRIPT = '#!/bin/sh\nexec {daemon} "$@" --installer {installer} --board {board}\n'


def wrap_daemon(bin_directory: Path, directory: Path) -> Path:
    """Returns a copy of `bin_directory` in `directory`, whose `fieldmeshd` adds the options."""
    copy = directory / "bin"
    copy.mkdir()
    for name in "fieldmesh", "fieldmesh-harness", "fieldmesh-station":
        shutil.copy(bin_directory / name, copy)
    paths = {"log": directory / "installer.log", "installer": copy / "installer"}
    paths["daemon"] = bin_directory.resolve() / "fieldmeshd"
    paths["log"].touch()
    values = {name: shlex.quote(str(path)) for name, path in paths.items()}
    for name, script in ("installer", INSTALLER_SCRIPT), ("fieldmeshd", DAEMON_SCRIPT):
        (copy / name).write_text(script.format(board=BOARD, **values))
        (copy / name).chmod(0o755)
    return copy


def read_installations(directory: Path) -> Iterator[Event]:
    """Yields each run of the installer, with `end_us` if it has finished."""
    lines = [line.split() for line in (directory / "installer.log").read_text().splitlines()]
    end_times = {tuple(key): int(value) for name, *key, value in lines if name == "end"}
    for name, *key, digest in lines:
        if name == "start":
            fields = {"node": int(key[0]), "version": key[1], "start_us": int(key[3])}
            yield fields | {"digest": digest, "end_us": end_times.get(tuple(key))}
