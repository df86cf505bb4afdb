"""Authorities that 4c7dd4c has created with passphrases that it did not normalize. To record them:

    PYTHONPATH=tests/blackbox python3 -m released.released_passphrases BIN_DIRECTORY ARCHIVE
"""

import os
import subprocess
import sys
import unicodedata
from contextlib import ExitStack
from pathlib import Path

from released.released_data import write_archive

PASSPHRASE = "ma\u00f1ana por la tarde"
# By the name of the authority's directory.
RAW_PASSPHRASES = {
    "composed": PASSPHRASE.encode(),
    "decomposed": unicodedata.normalize("NFD", PASSPHRASE).encode(),
    "latin-1": PASSPHRASE.encode("latin-1"),
    "marked": PASSPHRASE.encode("utf-8-sig"),
}


def record_authorities(bin_directory: Path, directory: Path, _resources: ExitStack) -> None:
    for name, passphrase in RAW_PASSPHRASES.items():
        subprocess.run(
            [bin_directory / "fieldmesh", "authority", "init", "--authority", directory / name],
            env=os.environb | {b"FIELDMESH_PASSPHRASE": passphrase},
            check=True,
        )


if __name__ == "__main__":
    write_archive(record_authorities, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
