#!/usr/bin/env python3
"""Fails if a source file includes one from a layer that it must not depend on."""
import re
import sys
from pathlib import Path

# From the bottom up. Each name is a directory of the core, or a file at its top without the suffix.
# The other files at the top wire the layers together, and may include any of them.
LAYERS = [
    "base", "limits", "message", "link_report", "firmware_report", "firmware_counts",
    "observer", "network", "wire", "platform", "mac",
    "identity", "storage", "mesh_settings", "environment", "link", "epoch", "update", "routing",
    "transport", "valve", "controller",
]

# What each other directory of src may include, besides the core and its own files. Only the
# command line and the harness see the authority, so no program on a node links the root key's code.
HOST_DEPENDENCIES = {
    "crypto": "",
    "flash": "",
    "migration": "",
    "pump": "crypto",
    "host": "crypto",
    "radio": "host",
    "firmware": "crypto radio",
    "client": "host",
    "authority": "crypto flash host pump",
    "pump_store": "client crypto host pump",
    "station": "client crypto host pump pump_store radio",
    "daemon": "client crypto host migration pump pump_store radio",
    "harness": "authority client crypto daemon flash host pump pump_store radio",
    "cli": "authority client crypto host",
    "cli/harness": "authority cli client crypto harness host radio",
    "cli/station": "cli client crypto host pump_store station",
}


def get_layer_index(path: Path) -> int:
    """Returns the index in LAYERS of `path`, which is relative to the core."""
    name = Path(path.parts[0]).stem
    if name in LAYERS:
        return LAYERS.index(name)
    if len(path.parts) > 1:
        sys.exit(f"{path}: directory {name} is not in LAYERS of {__file__}")
    return len(LAYERS)


def get_component(path: Path) -> str:
    """Returns "core" or the key of HOST_DEPENDENCIES for `path`, which is relative to src."""
    for name in ("/".join(path.parts[:2]), path.parts[0]):
        if name == "core" or name in HOST_DEPENDENCIES:
            return name
    sys.exit(f"{path}: directory {path.parts[0]} is not in HOST_DEPENDENCIES of {__file__}")


def may_include(source: Path, header: Path) -> bool:
    source_component, header_component = get_component(source), get_component(header)
    if source_component != "core":
        allowed_components = "core", source_component, *HOST_DEPENDENCIES[source_component].split()
        return header_component in allowed_components
    return header_component == "core" and (
        get_layer_index(header.relative_to("core")) <= get_layer_index(source.relative_to("core"))
    )


def find_violations(source_directory: Path) -> list[str]:
    return [
        f"{source}: {header} is not in this layer or in one that it may depend on"
        for source in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")])
        for header in re.findall(r'^#include "(.*)"', source.read_text(), re.MULTILINE)
        if not may_include(source.relative_to(source_directory), Path(header))
    ]


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(__file__).parent.parent / "src")) or 0)
