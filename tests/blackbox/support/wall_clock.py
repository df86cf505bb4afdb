"""Runs a program with an offset on its wall clock."""

import os
import time
from unittest.mock import patch

from conftest import REPOSITORY_ROOT
from support.local_mesh import PUMP

DAY_S = 86_400


def set_clock_offset(mesh, offset_s, uptime_offset_s=0):
    """Returns the environment variables that make a process follow this and each later call."""
    path = mesh.directory / "clock_offset"
    path.with_suffix(".new").write_text(f"{round(offset_s):+} {uptime_offset_s:+}\n")
    path.with_suffix(".new").replace(path)
    return {
        "LD_PRELOAD": str(REPOSITORY_ROOT / "build/release/test_bin/libclock_offset.so"),
        "FIELDMESH_CLOCK_OFFSET_FILE": str(path),
    }


class FakeClock:
    """The wall clock of the processes that start_pump() and start_server() start."""

    def __init__(self, station):
        self.station = station
        self.environment = set_clock_offset(station.mesh, 0)

    def set_offset(self, offset_s, uptime_offset_s=0):
        set_clock_offset(self.station.mesh, offset_s, uptime_offset_s)

    def reset_to_1970(self):
        self.set_offset(DAY_S - time.time())

    def start_pump(self):
        self.station.mesh.stop_node(PUMP)
        with patch.dict(os.environ, self.environment):
            self.station.mesh.start_nodes(PUMP)
        # With a wrong clock, an empty pump does not know that it is new.
        self.station.mesh.connect_client(PUMP).call_method("confirm_restore")

    def start_server(self, *options):
        with patch.dict(os.environ, self.environment):
            self.station.start_server(*options)
