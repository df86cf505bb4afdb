"""Damages single bits and pages of a stopped pump's database."""

import sqlite3
from contextlib import closing
from pathlib import Path

PAGE_BYTES = 4096


def query_rows(path: Path, query: str, *parameters: object) -> list[tuple]:
    with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        return database.execute(query, parameters).fetchall()


def list_leaf_pages(path: Path, name: str) -> list[int]:
    """Returns the page numbers of a table or index, in the order of its keys."""
    query = "SELECT pageno FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path"
    return [page for (page,) in query_rows(path, query, name)]


def flip_bit(path: Path, offset: int, mask: int) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= mask
    path.write_bytes(contents)


def flip_bit_in_value(path: Path, value: bytes, index: int, mask: int = 0x10) -> None:
    contents = path.read_bytes()
    assert contents.count(value) == 1
    flip_bit(path, contents.index(value) + index, mask)


def erase_page(path: Path, page: int) -> None:
    with open(path, "r+b") as file:
        file.seek((page - 1) * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
