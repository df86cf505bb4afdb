"""`fieldmeshd --config` reads TOML."""

import subprocess

import pytest

from support.local_mesh import PUMP


def write_config(local_mesh, path, lines, encoding="utf-8"):
    path.write_text(
        f'identity = "{local_mesh.network}/identities/{PUMP}.identity"\r\n'
        f'medium = "{local_mesh.medium_address}"\r\n{lines}', encoding=encoding)
    return [local_mesh.bin_directory / "fieldmeshd", "--config", path]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_quoted_value_keeps_its_hash_sign_and_escapes(local_mesh, tmp_path, encoding):
    lines = f'data-directory = "{tmp_path}/caf\\u00e9 #1"  # A comment\nmax-open = 3\nsolar = false'
    command = write_config(local_mesh, tmp_path / "node.toml", lines, encoding)
    daemon = local_mesh.start_process(*command, stderr=subprocess.PIPE, cwd=tmp_path)
    assert any("listening" in line for line in daemon.stderr)
    assert (tmp_path / "café #1/node.json").exists()


@pytest.mark.parametrize("line", ['data-directory = "data', 'data-directory = ["a", "b"]'])
def test_invalid_value_is_refused_with_its_line(local_mesh, tmp_path, line):
    command = write_config(local_mesh, tmp_path / "node.toml", line)
    result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, timeout=10)
    assert result.returncode == 2
    assert "--config, line 3" in result.stderr
