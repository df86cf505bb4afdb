"""The simulator's cost model against the instruction counts of cost_benchmark.cpp."""

import pytest

MIN_MODEL_FRACTION = 0.8
MAX_BOOT_MS = 2000
OPERATIONS = """
    signature_check x25519 x25519_public_key
    aes_ccm_seal_10_bytes aes_ccm_seal_frame aes_ccm_open_frame
    hash_32_bytes hash_1024_bytes prf_32_bytes prf_frame
    handle_frame handle_transmit_result run_timers
    join_mesh forward_reading send_reading relay_key
    scan_log_record scan_1000_ids scan_8000_ids scan_25000_ids scan_unindexed_ids find_unindexed_id
    store_id_among_8000 store_id_among_25000 store_id_among_64000 store_7900_ids
    boot_empty boot_full_new_flash boot_full_used_flash boot_full_25000_ids boot_full_64000_ids
""".split()


@pytest.fixture(scope="module")
def output(run_image):
    return run_image("cost_benchmark")


@pytest.fixture(scope="module")
def costs(output):
    return {fields[1]: tuple(map(int, fields[2:])) for fields in output if fields[0] == "cost"}


def test_every_measured_operation_is_checked(costs):
    assert sorted(costs) == sorted(OPERATIONS)


@pytest.mark.parametrize("operation", OPERATIONS)
def test_model_is_at_most_20_percent_cheaper_than_the_image(costs, operation):
    instruction_count, image_ns, model_ns = costs[operation]
    assert instruction_count > 100
    assert model_ns >= MIN_MODEL_FRACTION * image_ns, (
        f"{operation} takes {instruction_count} instructions or {image_ns / 1000:.0f} us on the "
        f"image, but {model_ns / 1000:.0f} us in src/harness/sim/cost_model.h"
    )


@pytest.mark.parametrize("name", [name for name in OPERATIONS if name.startswith("boot")])
def test_node_handles_frames_within_2_s_of_power_on(output, name):
    """Work that the boot defers to a later call counts too."""
    ((ready_ms, stall_ms),) = (fields[2:] for fields in output if fields[:2] == ["boot", name])
    assert int(ready_ms) + int(stall_ms) <= MAX_BOOT_MS
