#!/usr/bin/env python3
"""Fails if a file of src/core includes one from a higher layer, or from outside the core."""
import re
import sys
from pathlib import Path

# From the bottom up. Each name is a directory of the core, or a file at its top without the suffix.
# The other files at the top wire the layers together, and may include any of them.
LAYERS = [
    "base", "limits", "message", "link_report", "observer", "network", "wire", "platform", "mac",
    "identity", "storage", "mesh_settings", "environment", "link", "epoch", "routing", "transport",
    "valve", "controller",
]


def get_layer_index(path: Path) -> int:
    """Returns the index in LAYERS of `path`, which is relative to the core."""
    name = Path(path.parts[0]).stem
    if name in LAYERS:
        return LAYERS.index(name)
    if len(path.parts) > 1:
        sys.exit(f"{path}: directory {name} is not in LAYERS of {__file__}")
    return len(LAYERS)


def find_violations(core_directory: Path) -> list[str]:
    violations = []
    for source in sorted([*core_directory.rglob("*.h"), *core_directory.rglob("*.cpp")]):
        layer_index = get_layer_index(source.relative_to(core_directory))
        for header in re.findall(r'^#include "(.*)"', source.read_text(), re.MULTILINE):
            if (not header.startswith("core/")
                    or get_layer_index(Path(header).relative_to("core")) > layer_index):
                violations.append(f"{source}: {header} is not in this layer or a lower one")
    return violations


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(__file__).parent.parent / "src/core")) or 0)
