"""A backup that a release has made does not reuse the cursors of later messages."""

import shutil

from released import released_data, test_released_data
from support.local_mesh import PUMP, RELAY

release = test_released_data.release
provisioned_network = test_released_data.provisioned_network
mesh = test_released_data.mesh


def test_controller_skips_no_message_after_the_restore_of_a_released_backup(mesh, run_on_node):
    mesh.start_nodes(PUMP)
    mesh.connect_client(PUMP).call_method("confirm_restore")
    mesh.start_nodes(RELAY)
    run_on_node(PUMP, "send", "old", f"--to={RELAY}", "--wait")
    cursor = run_on_node(RELAY, "inbox").stdout.splitlines()[-1].split()[0]
    mesh.stop_node(RELAY)
    shutil.rmtree(mesh.get_data_directory(RELAY))
    released_data.install_data_directory(mesh, RELAY)
    mesh.start_nodes(RELAY)
    for _ in range(2):
        run_on_node(PUMP, "send", "new", f"--to={RELAY}", "--wait")

    lines = run_on_node(RELAY, "inbox", f"--after={cursor}").stdout.splitlines()
    assert [line.partition(": ")[2] for line in lines][-2:] == ["new", "new"]
