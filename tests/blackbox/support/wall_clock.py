"""Runs a program with an offset on its wall clock."""

import os
import time
from unittest.mock import patch

from conftest import REPOSITORY_ROOT
from support.local_mesh import PUMP

DAY_S = 86_400


class FakeClock:
    """The wall clock of the processes that start_pump() and start_server() start."""

    def __init__(self, station):
        self.station = station
        self.path = station.mesh.directory / "clock_offset"
        self.set_offset(0)
        self.environment = {
            "LD_PRELOAD": str(REPOSITORY_ROOT / "build/release/test_bin/libclock_offset.so"),
            "FIELDMESH_CLOCK_OFFSET_FILE": str(self.path),
        }

    def set_offset(self, offset_s, uptime_offset_s=0):
        self.path.with_suffix(".new").write_text(f"{round(offset_s):+} {uptime_offset_s:+}\n")
        self.path.with_suffix(".new").replace(self.path)

    def reset_to_1970(self):
        self.set_offset(DAY_S - time.time())

    def start_pump(self):
        self.station.mesh.stop_node(PUMP)
        with patch.dict(os.environ, self.environment):
            self.station.mesh.start_nodes(PUMP)

    def start_server(self, *options):
        with patch.dict(os.environ, self.environment):
            self.station.start_server(*options)
