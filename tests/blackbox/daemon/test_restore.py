"""A pump that starts from a backup, or from another copy of its directory."""

import filecmp
import shutil
import signal
import subprocess
import time

import pytest
from support.local_mesh import PUMP, RELAY, THIEF, pause_process, wait_until

SOCKET_PATTERN = shutil.ignore_patterns("node.sock")


def restore_changed_files(copy, directory):
    """Like rsync --inplace --checksum --delete."""
    for path in directory.iterdir():
        if not (copy / path.name).exists():
            path.unlink()
    for path in copy.iterdir():
        target = directory / path.name
        if not target.exists() or not filecmp.cmp(path, target, shallow=False):
            shutil.copyfile(path, target)


@pytest.mark.parametrize("later_event", ["restart", "revocation", "stop", "kill"])
def test_restore_in_place_is_quarantined(local_mesh, station, run_on_node, tmp_path, later_event):
    """After a kill, the files are those of an image, which only looks like a restart."""
    station.deliver_readings(b"first")
    pause_process(local_mesh.nodes[PUMP])
    shutil.copytree(station.directory, tmp_path / "copy", ignore=SOCKET_PATTERN)
    local_mesh.nodes[PUMP].send_signal(signal.SIGCONT)
    if later_event == "restart":
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)
        assert not local_mesh.get_status(PUMP)["restored"]
    elif later_event == "revocation":
        run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    local_mesh.stop_node(PUMP, signal.SIGTERM if later_event == "stop" else signal.SIGKILL)
    local_mesh.stop_node(RELAY)
    restore_changed_files(tmp_path / "copy", station.directory)
    local_mesh.start_nodes(PUMP)
    status = local_mesh.get_status(PUMP)
    assert status["quarantined"] and (status["restored"] or later_event == "kill")


@pytest.mark.parametrize(
    ("stop_signal", "mode"), [(signal.SIGTERM, "u+r"), (signal.SIGKILL, "g+w")]
)
def test_change_of_permissions_is_no_restore(local_mesh, station, stop_signal, mode):
    station.deliver_readings(b"first")
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP, stop_signal)
    time.sleep(0.02)  # File times have the resolution of the kernel's tick.
    subprocess.run(["chmod", "-R", mode, station.directory], check=True)
    local_mesh.start_nodes(PUMP)
    assert not local_mesh.get_status(PUMP)["restored"]


def test_copy_of_a_stopped_pump_is_detected_despite_other_permissions(local_mesh, station):
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    original = station.directory.rename(local_mesh.directory / "original")
    time.sleep(0.02)
    shutil.copytree(original, station.directory, ignore=SOCKET_PATTERN)
    subprocess.run(["chmod", "-R", "g+w", station.directory], check=True)
    local_mesh.start_nodes(PUMP)
    assert local_mesh.get_status(PUMP)["restored"]


def test_backup_has_the_orders_but_no_key_and_no_current_site_list(
    local_mesh, station, run_on_node, tmp_path
):
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    wait_until(lambda: local_mesh.get_status(PUMP)["key_id"])
    shutil.copy(station.site_list_path, station.directory)
    backup = tmp_path / "backup"
    station.run_command("backup", backup)
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP)
    image = (backup / "flash.bin").read_bytes()
    # One order takes one page, and a key would take another.
    assert sum(image[offset] != 0xFF for offset in range(0, len(image), 4096)) == 1
    assert not (backup / "sites.json").exists()
    assert filecmp.cmp(backup / "sites.backup.json", station.site_list_path)
    station.erase_directory()
    shutil.copytree(backup, station.directory)
    local_mesh.start_nodes(PUMP)
    assert local_mesh.get_status(PUMP)["restored"]
    assert local_mesh.connect_client(PUMP).call_method("revocations")["revoked"] == [THIEF]


def test_export_uses_the_site_list_of_a_backup_until_a_pump_starts_on_it(
    local_mesh, station, tmp_path
):
    station.update_site(RELAY, site="Orchard")
    shutil.copy(station.site_list_path, station.directory)
    station.deliver_readings(b"moisture")
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(tmp_path / "backup", station.directory)
    assert "Orchard" in station.run_command("export", "--site", "Orchard").stdout
    local_mesh.start_nodes(PUMP)
    result = station.run_command("export")
    assert "Orchard" not in result.stdout and "without --sites" in result.stderr


def test_station_that_starts_before_the_restored_node_has_tokens(local_mesh, station, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(tmp_path / "backup", station.directory)
    station.start_server()
    local_mesh.start_nodes(PUMP)
    station.token = (station.directory / "http.token").read_text().strip()
    station.post_json("orders", order=(local_mesh.network / "rotate.order").read_text())
