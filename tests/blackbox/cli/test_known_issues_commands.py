"""Issues of valves and settings. Each test states the behaviour that the system lacks."""

import signal
import subprocess

from cli import test_valves
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, THIEF, TIMEOUT_S

device = test_valves.device

OTHER_PUMP = 5


@mark_known_issue("a block's command skips a revoked device of another pump")
def test_block_fails_while_a_site_of_another_pump_has_a_revoked_device(station, run_on_node):
    station.update_site(OTHER_PUMP, role="pump")
    station.update_site(RELAY, site="Near", block="North")
    station.update_site(THIEF, site="Far", block="North", pump_id=OTHER_PUMP)
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    station.deliver_readings(b"after the revocation")
    command = (
        station.mesh.bin_directory / "fieldmesh", "valve", "open", "--block=North", "--duration=1m",
        "--socket", station.directory, "--sites", station.site_list_path)
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    if result.returncode == 0:
        raise KnownIssueError(result.stdout)
    assert result.returncode == 1, result.stderr


@mark_known_issue("examples/field_device.py does not handle every signal that ends a process")
def test_actuator_is_off_after_any_signal(run_on_node, device):
    test_valves.open_valve(run_on_node, device, "20m")
    device.process.send_signal(signal.SIGVTALRM)
    device.process.wait(TIMEOUT_S)
    if device.actuator_path.read_text() == "1\n":
        raise KnownIssueError("the program has ended with its actuator on")
