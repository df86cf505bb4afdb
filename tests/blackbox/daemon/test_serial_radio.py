"""`fieldmeshd --radio serial:DEVICE` on a pseudo-terminal: to the medium, and to the ARM image."""

import subprocess
from contextlib import closing

import pytest
from support.emulated_board import get_emulator_command
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, wait_until
from support.serial_line import MediumAdapter, SerialCable, Terminal


def get_device(mesh, node_id):
    return mesh.directory / f"radio_{node_id}"


def get_serial_command(mesh, node_id, radio, **options):
    command = mesh.get_daemon_command(node_id, radio=radio, **options)
    return [argument for argument in command if not argument.startswith("--medium")]


def start_serial_node(mesh, node_id, **options):
    """Returns the path of the node's log."""
    command = get_serial_command(mesh, node_id, f"serial:{get_device(mesh, node_id)}", **options)
    log_path = mesh.directory / f"{node_id}.log"
    with open(log_path, "a") as log:
        mesh.nodes[node_id] = mesh.start_process(*command, stderr=log)
    mesh.connect_client(node_id).close()
    return log_path


def connect_to_medium(mesh, node_id, noise_fraction=0):
    adapter = MediumAdapter(get_device(mesh, node_id), mesh.medium_address, noise_fraction)
    return mesh.resources.enter_context(closing(adapter))


class ReadingStream:
    """Sends numbered readings from `source`, and checks that PUMP stores each once and in order."""

    def __init__(self, mesh, source):
        self.mesh = mesh
        self.source = source
        self.readings = []

    def send_readings(self, count):
        client = self.mesh.connect_client(self.source)
        for _ in range(count):
            self.readings.append(len(self.readings).to_bytes(2, "big") + b"\xc0\xdb" * 99)
            self.last_id = client.send_message(self.readings[-1])

    def check_delivery(self):
        assert self.mesh.connect_client(self.source).await_message(self.last_id) == "acknowledged"
        pump = self.mesh.connect_client(PUMP)
        assert pump.read_inbox() == self.readings
        assert pump.await_message(pump.send_message(b"down", self.source), self.source) == (
            "acknowledged"
        )


def revoke_thief(mesh, run_on_node, node_id):
    run_on_node(PUMP, "submit", mesh.network / "revoke.order")

    def has_common_key():
        pump, node = mesh.get_status(PUMP), mesh.get_status(node_id)
        return node["epoch"] == 1 and node["key_id"] and node["key_id"] == pump["key_id"]

    wait_until(has_common_key)


def test_noisy_line_loses_nothing(local_mesh, run_on_node):
    adapter = connect_to_medium(local_mesh, PUMP, noise_fraction=0.2)
    log_path = start_serial_node(local_mesh, PUMP)
    local_mesh.start_nodes(RELAY, LEAF)
    stream = ReadingStream(local_mesh, LEAF)
    stream.send_readings(40)
    revoke_thief(local_mesh, run_on_node, LEAF)
    stream.send_readings(40)
    stream.check_delivery()
    assert adapter.corruption_count >= 10
    assert "corrupt packets from" in log_path.read_text()


def test_radio_may_be_plugged_in_late_unplugged_and_reset(local_mesh):
    log_path = start_serial_node(local_mesh, PUMP)
    local_mesh.start_nodes(RELAY)
    stream = ReadingStream(local_mesh, RELAY)
    stream.send_readings(5)
    assert f"cannot open {get_device(local_mesh, PUMP)}" in log_path.read_text()
    adapter = connect_to_medium(local_mesh, PUMP)
    stream.check_delivery()

    stream.send_readings(20)
    adapter.close()
    wait_until(lambda: "is disconnected" in log_path.read_text())
    stream.send_readings(5)
    connect_to_medium(local_mesh, PUMP)
    stream.check_delivery()
    assert log_path.read_text().count(" answers") == 2

    # The radio forgets its session, while the line stays connected.
    stream.send_readings(20)
    local_mesh.medium.kill()
    local_mesh.medium.wait()
    local_mesh.start_medium()
    stream.check_delivery()


def test_silent_device_is_reported(local_mesh):
    with closing(Terminal(get_device(local_mesh, PUMP))):
        log_path = start_serial_node(local_mesh, PUMP)
        wait_until(lambda: "does not answer in version" in log_path.read_text())
        assert local_mesh.get_status(PUMP)["neighbor_count"] == 0


def test_daemons_communicate_through_the_coprocessor_image(local_mesh, run_on_node):
    resources, directory = local_mesh.resources, local_mesh.directory
    for node_id, name in ((PUMP, "first.tty"), (RELAY, "second.tty")):
        terminal = resources.enter_context(closing(Terminal(directory / name)))
        cable = SerialCable(get_device(local_mesh, node_id), terminal, noise_fraction=0.05)
        resources.callback(cable.close)
        # The scripted radio takes no samples.
        start_serial_node(local_mesh, node_id, power="always_on")
    command = get_emulator_command("coprocessor_pair")
    emulator = local_mesh.start_process(*command, cwd=directory)
    stream = ReadingStream(local_mesh, RELAY)
    stream.send_readings(30)
    stream.check_delivery()

    stream.send_readings(30)
    emulator.kill()
    emulator.wait()
    local_mesh.start_process(*command, cwd=directory)
    revoke_thief(local_mesh, run_on_node, RELAY)
    stream.check_delivery()

    local_mesh.stop_node(PUMP)
    stream.send_readings(5)
    start_serial_node(local_mesh, PUMP, power="always_on")
    stream.check_delivery()


def run_refused_daemon(command, expected_status):
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == expected_status, result.stderr
    return result.stderr


@pytest.mark.parametrize(
    "radio, expected_message",
    [
        ("{directory}/radio", "expected serial:DEVICE"),
        ("serial:", "expected serial:DEVICE"),
        ("serial:{directory}/notes.txt", "notes.txt is not a serial device"),
        ("serial:{directory}", "Is a directory"),
    ],
)
def test_wrong_device_is_refused(local_mesh, radio, expected_message):
    (local_mesh.directory / "notes.txt").write_text("unchanged")
    command = get_serial_command(local_mesh, PUMP, radio.format(directory=local_mesh.directory))
    assert expected_message in run_refused_daemon(command, 2)
    assert (local_mesh.directory / "notes.txt").read_text() == "unchanged"
    assert not local_mesh.get_data_directory(PUMP).exists()


def test_node_needs_exactly_one_radio(local_mesh):
    radio = f"serial:{get_device(local_mesh, PUMP)}"
    assert "excludes" in run_refused_daemon(local_mesh.get_daemon_command(PUMP, radio=radio), 2)
    *command, _ = get_serial_command(local_mesh, PUMP, radio)
    assert "--medium or --radio is required" in run_refused_daemon(command, 2)


def test_two_nodes_cannot_share_a_device(local_mesh):
    connect_to_medium(local_mesh, PUMP)
    start_serial_node(local_mesh, PUMP)
    command = get_serial_command(local_mesh, THIEF, f"serial:{get_device(local_mesh, PUMP)}")
    assert "in use by another process" in run_refused_daemon(command, 1)


def test_device_stays_locked_during_the_start(local_mesh):
    connect_to_medium(local_mesh, PUMP)
    radio = f"serial:{get_device(local_mesh, PUMP)}"
    for _ in range(5):
        daemons = [local_mesh.start_process(*get_serial_command(local_mesh, node_id, radio))
                   for node_id in (PUMP, THIEF)]
        wait_until(lambda: any(daemon.poll() == 1 for daemon in daemons), 20)
        for daemon in daemons:
            daemon.kill()
            daemon.wait()
