"""A failed write of a file beside the flash and the database shows as a storage error."""

import os
import shutil

from support.faulty_disk import FaultyDisk
from support.local_mesh import PUMP, RELAY, wait_until
from support.update_files import UpdateSigner, get_firmware_status


def get_storage_error(mesh, node_id):
    return mesh.get_status(node_id)["storage_error"] or ""


def test_failed_write_of_the_contacts_is_a_storage_error(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    path = local_mesh.get_data_directory(PUMP) / "contacts.json"
    (path / "obstacle").mkdir(parents=True)
    run_on_node(PUMP, "submit", local_mesh.network / "rotate.order")
    wait_until(lambda: "contacts.json" in get_storage_error(local_mesh, PUMP))
    shutil.rmtree(path)
    wait_until(lambda: not get_storage_error(local_mesh, PUMP))
    assert path.is_file()


def test_failed_write_of_an_image_is_a_storage_error(local_mesh, run_fieldmesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    local_mesh.stop_node(RELAY)
    disk = FaultyDisk(local_mesh, RELAY)
    # The first syncs are those of the manifest.
    disk.fail_syncs("update.bin", skipped_count=3)
    disk.start_node()
    image = UpdateSigner(run_fieldmesh, local_mesh).sign_image(os.urandom(40_000), "box")
    run_on_node(PUMP, "firmware", "stage", image)
    wait_until(lambda: "update.bin" in get_storage_error(local_mesh, RELAY))
    assert get_firmware_status(local_mesh, RELAY)["image"]
    disk.clear_faults()
    wait_until(lambda: not get_storage_error(local_mesh, RELAY))
