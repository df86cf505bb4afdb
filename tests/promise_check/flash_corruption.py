"""Corrupts page headers in a flash image, following the format in docs/storage.md."""

import random
import zlib
from pathlib import Path

PAGE_BYTES = 4096
HEADER_BYTES = 12
CHECKSUM_OFFSET = 8
# The type, the size, the format version and the sequence number.
CHECKED_BYTES = 7


def has_intact_header(image: bytearray, offset: int) -> bool:
    """The checksum covers the logical address, which the page's offset does not determine."""
    header = image[offset:][:HEADER_BYTES]
    return header[CHECKED_BYTES] == 0 and any(
        zlib.crc32(address.to_bytes(4, "big") + header[:CHECKED_BYTES])
        == int.from_bytes(header[CHECKSUM_OFFSET:], "big")
        for address in range(0, len(image), PAGE_BYTES)
    )


def corrupt_page_headers(path: Path, generator: random.Random) -> int:
    """Changes one byte in half or all of the intact headers, and returns their count.

    A header is corrupted only once, because two corrupt bytes may lose the page's records.
    """
    image = bytearray(path.read_bytes())
    offsets = [n for n in range(0, len(image), PAGE_BYTES) if has_intact_header(image, n)]
    if generator.random() < 0.5:
        offsets = generator.sample(offsets, (len(offsets) + 1) // 2)
    for offset in offsets:
        index = offset + generator.randrange(HEADER_BYTES)
        values = {0, 0xFF, image[index] ^ (1 << generator.randrange(8)), generator.randrange(256)}
        image[index] = generator.choice(sorted(values - {image[index]}))
    path.write_bytes(image)
    return len(offsets)
