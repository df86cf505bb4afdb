"""A node that starts from files which have just been copied."""

from support.faulty_disk import FaultyDisk
from support.local_mesh import PUMP, RELAY


def test_pump_syncs_a_copied_database_before_it_acknowledges(local_mesh, station):
    disk = FaultyDisk(local_mesh, PUMP)
    station.deliver_readings(b"first")
    disk.track_durable_contents()
    local_mesh.stop_node(PUMP)
    disk.mark_unsynced("station.db")
    disk.start_node()
    station.deliver_readings(b"second")
    local_mesh.stop_node(RELAY)  # It would refill the readings.
    disk.cut_power()
    assert local_mesh.connect_client(PUMP).read_inbox() == [b"first", b"second"]


def test_controller_syncs_the_files_of_its_archive(local_mesh, station):
    station.deliver_readings(b"first")
    local_mesh.stop_node(RELAY)
    disk = FaultyDisk(local_mesh, RELAY, "inbox")
    disk.directory.mkdir(exist_ok=True)
    (disk.directory / "copied").write_bytes(b"contents")
    disk.mark_unsynced("copied")
    disk.start_node()
    assert (disk.control_directory / "durable/copied").read_bytes() == b"contents"
