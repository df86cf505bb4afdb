"""Orders of version 4, which `rotate --cumulative` of cb01635 has signed."""

import base64

import pytest
from released import released_data, test_released_data
from support.local_mesh import PUMP, RELAY, wait_until

provisioned_network = test_released_data.provisioned_network
mesh = test_released_data.mesh

# Both come from the authority in released_2455fc9.tar.xz. The second has a table and its history.
PLAIN_ORDER = (
    "fieldmesh-order:BAAAAwApAAgk9xRyWpb7cpizAAAEAABkAABlAABmAABnAABoAABpAABqAABrAABsAABtAABu"
    "AABvAABwAABxAAByAABzAAB0AAB1AAB2AAB3AAB4AAB5AAB6IZ6ctg0hQFUrhB2NoSy12rqmyPr1D1yixpERrTBC"
    "SM/0MKQCCcpMDPR2ZyzaivYFmbw9UAOsdmV8t3M01VwztMbgOIcRxWhl2SklrIDm2QIAAHsAAHwAAH0AAH4AAH8A"
    "AIAAAIEAAIIAAIMAAIQAAIUAAIYAAIcAAIgAAIkAAIoAAIs="
)
TABLE_ORDER = (
    "fieldmesh-order:BAAABIApABC/Z/yIhIh2OaCuAAMfepETAA4AAAQAAGQAAGUAAGYAAGcAAGgAAGkAAGoAAGsA"
    "AGwAAG0AAG4AAG8AAHAAAHEAAHIAAHMAAHQAAHUAAHYAAHcAAHg3sHsXkTWKhpBzAUo0OLIrrfoo+/1UL2TG5a4z"
    "xI/ETrQwFibI/Jfr/vIiPj8RlzE1pKt5ZjYb1/QPxpdTNY0U4KPviTy7te3Q6tHirWPODwAAeQAAegAAewAAfAAA"
    "fQAAfgAAfwAAgAAAgQAAggAAgwAAhAAAhQAAhgAAhwAAiAAAiQAAigAAiwAABQAAAQAAAgAAAAAAAQAAAAAAAAAA"
    "AgAAAgAAAwAAAQAAAvWB2wAAAA=="
)


@pytest.fixture
def release():
    return "2455fc9"


@pytest.mark.parametrize(
    "order, epoch_increase", [(PLAIN_ORDER, 2), (TABLE_ORDER, 12)], ids=["plain", "table"]
)
def test_stored_order_of_version_4_is_read_and_served(mesh, run_on_node, order, epoch_increase):
    def read_state(node_id):
        status = mesh.get_status(node_id)
        return status["epoch"], status["revoked_count"], status["key_id"]

    assert base64.b64decode(order.split(":")[1])[0] == 4
    mesh.start_nodes(PUMP)
    result = run_on_node(PUMP, "submit", order, expected_status=1)
    assert f"only node {PUMP} holds the order" in result.stderr
    state = read_state(PUMP)
    expected_epoch = test_released_data.STORED_EPOCH + epoch_increase
    assert state[:2] == (expected_epoch, len(released_data.REVOKED_IDS))
    mesh.stop_node(PUMP)
    mesh.start_nodes(PUMP)
    assert read_state(PUMP) == state

    mesh.start_nodes(RELAY)
    wait_until(lambda: read_state(RELAY) == read_state(PUMP))
    state = read_state(RELAY)
    for node_id in (PUMP, RELAY):
        mesh.stop_node(node_id)
    mesh.start_nodes(RELAY)
    assert read_state(RELAY) == state
