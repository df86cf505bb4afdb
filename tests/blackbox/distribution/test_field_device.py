"""examples/field_device.py turns the actuator off, whatever its sensor does and however it ends."""

import itertools
import os
import signal
import subprocess
import time

import pytest
from cli import test_valves
from cli.test_valves import open_valve
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until

device = test_valves.device

# Runs a program, and raises SIGTERM at the line with the index argv[1] of its first open.
INTERRUPT_SCRIPT = """
import itertools, runpy, signal, sys
line_index, *sys.argv = sys.argv[1:]
line_counter = itertools.count()

def trace_line(frame, event, argument):
    if event == "line" and next(line_counter) == int(line_index):
        print(frame.f_code.co_name, flush=True)
        signal.raise_signal(signal.SIGTERM)
    return trace_line

def trace_call(frame, event, argument):
    if frame.f_code.co_name == "set_position" and frame.f_locals["is_open"]:
        sys.settrace(trace_line)
        return trace_line

sys.settrace(trace_call)
runpy.run_path(sys.argv[0], run_name="__main__")"""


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
    for stop_signal in (
        signal.SIGQUIT, signal.SIGTSTP, signal.SIGUSR1, signal.SIGINT, signal.SIGVTALRM,
        signal.SIGIO, signal.SIGPROF, signal.SIGSYS, signal.SIGRTMIN, signal.SIGSEGV,
    ):
        device.process.send_signal(stop_signal)
        device.process.wait(TIMEOUT_S)
        assert device.actuator_path.read_text() == "0\n", stop_signal
        device.process = local_mesh.start_process(*device.process.args)
        device.wait_for_position(is_open=True)


def test_actuator_follows_the_valve_in_a_background_job(local_mesh, run_on_node, device):
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    # The kernel discards these signals for an orphaned process group.
    process = local_mesh.start_process(*device.process.args, process_group=0)
    for terminal_signal in (signal.SIGTTOU, signal.SIGTTIN):
        open_valve(run_on_node, device, "20m")
        process.send_signal(terminal_signal)
        run_on_node(PUMP, "valve", "close", RELAY, "--wait")
        device.wait_for_position(is_open=False)


def test_oversized_reading_leaves_the_actuator_on(local_mesh, run_on_node, device):
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    (local_mesh.directory / "sensor").write_bytes(bytes(70_000))
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=20m", "--wait")
    process = local_mesh.start_process(
        *device.process.args, "--interval=0.1", stderr=subprocess.PIPE)
    messages = [process.stderr.readline().split(maxsplit=2)[2] for _ in range(5)]
    assert messages[1:] == ["valve open\n"] + ["the reading has 70000 bytes, over 200\n"] * 3
    assert device.actuator_path.read_text() == "1\n"


def test_signal_at_any_line_of_an_open_turns_the_actuator_off(run_on_node, device):
    open_valve(run_on_node, device, "20m")
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    interpreter, *arguments = device.process.args
    for line_index in itertools.count():
        function_name = subprocess.check_output(
            [interpreter, "-c", INTERRUPT_SCRIPT, str(line_index), *arguments],
            text=True, timeout=TIMEOUT_S,
        ).strip()
        assert device.actuator_path.read_text() == "0\n", function_name
        if function_name == "send_due_reading":
            break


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


def test_first_write_is_repeated_after_a_write_error(local_mesh, run_on_node, device):
    open_valve(run_on_node, device, "20m")
    device.process.kill()
    device.process.wait(TIMEOUT_S)
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    path = device.actuator_path
    saved_path = path.rename(path.with_suffix(".saved"))
    path.symlink_to("/dev/full")
    process = local_mesh.start_process(*device.process.args, stderr=subprocess.PIPE)
    assert any("No space left" in line for line in process.stderr)
    saved_path.replace(path)
    device.wait_for_position(is_open=False)
    open_valve(run_on_node, device, "20m")


def test_signal_ends_a_program_whose_actuator_does_not_exist(local_mesh, device):
    arguments = (*device.process.args, "--actuator", local_mesh.directory / "missing/valve")
    process = local_mesh.start_process(*arguments, stderr=subprocess.PIPE)
    assert any("cannot turn off" in line for line in process.stderr)
    process.terminate()
    assert process.wait(5) == -signal.SIGTERM


@pytest.mark.parametrize(
    ("contents", "options"),
    [(b"\x20\x01\x09", ()), (b"\x0a\xff\x0a", ()), (b"\x41\x20", ()), (b"\x41\x0a", ("--binary",))],
)
def test_binary_reading_arrives_unchanged(local_mesh, device, contents, options):
    sensor_path = local_mesh.directory / "binary_sensor"
    sensor_path.write_bytes(contents)
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    local_mesh.start_process(*device.process.args, "--sensor", sensor_path, *options)
    client = local_mesh.connect_client(PUMP)
    wait_until(lambda: set(client.read_inbox()) - {b"moisture 31%"})
    assert client.read_inbox()[-1] == contents


def test_messages_do_not_fill_the_inbox(local_mesh, run_on_node, device):
    pump = local_mesh.connect_client(PUMP)
    message_ids = [pump.send_message(b"x" * 200, RELAY) for _ in range(200)]
    assert pump.await_message(message_ids[-1], RELAY) == "acknowledged"
    open_valve(run_on_node, device, "20m")


def test_inbox_is_read_past_a_lost_message(local_mesh, device):
    pump = local_mesh.connect_client(PUMP)

    def deliver_messages(count):
        message_ids = [pump.send_message(b"%200d" % index, RELAY) for index in range(count)]
        assert pump.await_message(message_ids[-1], RELAY) == "acknowledged"

    deliver_messages(500)
    device.process.terminate()
    device.process.wait(TIMEOUT_S)
    # The segment is beyond the first page of a reader that starts again.
    path = local_mesh.get_data_directory(RELAY) / "inbox/304.json"
    path.write_text(path.read_text().replace("202020", "202021", 1))
    local_mesh.start_process(*device.process.args, stderr=subprocess.DEVNULL)
    deliver_messages(200)
