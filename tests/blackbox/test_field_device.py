"""examples/field_device.py turns the actuator off, whatever its sensor does and however it ends."""

import os
import signal
import time

import test_valves
from local_mesh import PUMP, RELAY, TIMEOUT_S
from test_valves import open_valve

device = test_valves.device


def test_actuator_follows_the_daemon_while_the_sensor_blocks(local_mesh, run_on_node, device):
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    sensor_path = local_mesh.directory / "blocking_sensor"
    os.mkfifo(sensor_path)
    # The last occurrence of an option counts.
    options = ("--sensor", sensor_path, "--battery", sensor_path)
    local_mesh.start_process(*device.process.args, *options)
    open_valve(run_on_node, device, "20m")
    local_mesh.stop_node(RELAY)
    device.wait_for_position(is_open=False)


def test_actuator_is_off_after_each_stop_signal(local_mesh, run_on_node, device):
    open_valve(run_on_node, device, "20m")
    for stop_signal in (signal.SIGQUIT, signal.SIGTSTP, signal.SIGUSR1, signal.SIGINT):
        device.process.send_signal(stop_signal)
        device.process.wait(TIMEOUT_S)
        assert device.actuator_path.read_text() == "0\n", stop_signal
        device.process = local_mesh.start_process(*device.process.args)
        device.wait_for_position(is_open=True)


def test_close_is_repeated_after_a_write_error(run_on_node, device):
    open_valve(run_on_node, device, "20m")
    path = device.actuator_path
    saved_path = path.rename(path.with_suffix(".saved"))
    path.symlink_to("/dev/full")
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    time.sleep(2)
    saved_path.replace(path)
    device.wait_for_position(is_open=False)
    open_valve(run_on_node, device, "20m")
