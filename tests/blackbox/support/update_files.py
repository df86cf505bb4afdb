"""Signed updates for a LocalMesh, and an independent reading of the formats in docs/updates.md."""

import hashlib
import os
from pathlib import Path

from conftest import RunFieldmesh
from support.local_mesh import JsonObject, LocalMesh

MAGIC = b"fieldmesh update\n"
MANIFEST_BYTES = 124
PAGE_BYTES = 4096


class UpdateSigner:
    def __init__(self, run_fieldmesh: RunFieldmesh, mesh: LocalMesh) -> None:
        self.run_fieldmesh = run_fieldmesh
        self.mesh = mesh

    def run_command(
        self, *arguments: object, authority: str = "own", expected_status: int = 0
    ) -> Path:
        """Runs a signing subcommand of `fieldmesh firmware`, and returns its output file."""
        path = self.mesh.directory / f"{os.urandom(4).hex()}.update"
        self.result = self.run_fieldmesh(
            *("firmware", *arguments, "--output", path),
            *("--authority", self.mesh.network / authority),
            env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
            expected_status=expected_status,
        )
        return path

    def sign_image(self, code: bytes, board: str, *options: object, authority: str = "own") -> Path:
        path = self.mesh.directory / "code.bin"
        path.write_bytes(code)
        version = () if "--version" in options else ("--version", "2.0")
        return self.run_command(
            "sign", path, "--board", board, *version, *options, authority=authority
        )


def split_update(path: Path) -> tuple[bytes, bytes]:
    """Returns the manifest and the content."""
    data = path.read_bytes().removeprefix(MAGIC)
    return data[:MANIFEST_BYTES], data[MANIFEST_BYTES:]


def build_requested_slot(path: Path) -> bytes:
    """Returns the pages of a slot that holds the whole image, with the mark to install it."""
    manifest, content = split_update(path)
    chunks: list[bytes] = []
    next_hash = bytes(16)
    for index in reversed(range((len(content) + 207) // 208)):
        chunks.insert(0, next_hash + content[208 * index:][:208].ljust(208, b"\0"))
        message = b"fieldmesh update chunk:" + manifest[2:6] + index.to_bytes(2, "big") + chunks[0]
        next_hash = hashlib.blake2b(message, digest_size=32).digest()[:16]
    assert next_hash == manifest[10:26]
    pages = [b"".join(chunks[index:index + 18]) for index in range(0, len(chunks), 18)]
    header = (manifest.ljust(128, b"\xff") + bytes(4)).ljust(256, b"\xff") + bytes(4 * len(pages))
    return b"".join(page.ljust(PAGE_BYTES, b"\xff") for page in [header, *pages])


def get_firmware_status(mesh: LocalMesh, node_id: int) -> JsonObject:
    client = mesh.connect_client(node_id)
    status = client.call_method("firmware_status")
    client.close()
    return status


def start_with_installer(
    mesh: LocalMesh, node_id: int, board: str, script: str, **options: object
) -> None:
    """The installer runs `script` in the mesh's directory, with the node's id in $node."""
    path = mesh.directory / f"install_{node_id}.sh"
    path.write_text(f"#!/bin/sh\ncd '{mesh.directory}' && node={node_id} && {script}\n")
    path.chmod(0o755)
    command = mesh.get_daemon_command(node_id, installer=path, board=board, **options)
    mesh.nodes[node_id] = mesh.start_process(*command)
    mesh.connect_client(node_id).close()
