"""Open bugs of a controller's flash."""

from known_issues import KnownIssueError, mark_known_issue
from local_mesh import RELAY, wait_until
from test_corrupt_flash import (
    PAGE_BYTES,
    PAYLOADS,
    count_lost_readings,
    deliver_last_reading,
    queue_readings,
)


@mark_known_issue("the loss of the whole newest page of a message log is not reported")
def test_readings_of_a_destroyed_newest_page_are_counted(local_mesh):
    queue_readings(local_mesh, PAYLOADS)
    local_mesh.stop_node(RELAY)
    path = local_mesh.get_data_directory(RELAY) / "flash.bin"
    with open(path, "r+b") as image:
        image.seek(image.read().index(PAYLOADS[-1]) // PAGE_BYTES * PAGE_BYTES)
        image.write(bytes(PAGE_BYTES))
    local_mesh.start_nodes(RELAY)
    lost_count = len(PAYLOADS) - len(deliver_last_reading(local_mesh))
    try:
        wait_until(lambda: count_lost_readings(local_mesh) == lost_count, timeout_s=10)
    except AssertionError as error:
        raise KnownIssueError(f"no gap counts the {lost_count} lost readings") from error
