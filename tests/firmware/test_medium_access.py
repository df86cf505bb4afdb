"""The results of medium_access_test.cpp: the radio interrupt against a scripted radio."""

import pytest

CASES = """
    sends_burst repeats_strobe_and_frame ignores_answer_outside_guard_time
    wakes_for_scheduled_request receives_burst_with_repetition full_queue_acknowledges_nothing
    wakes_for_announced_broadcast finds_wake_frame_by_tone sends_broadcast_at_end_of_countdown
""".split()
# An nRF52840 reports a frame's end 5 us late, and its transmitter takes 40 us to ramp up.
HARDWARE_DELAY_NS = 45_000


@pytest.fixture(scope="module")
def output(run_image):
    return run_image("medium_access_test")


def select_lines(output, kind):
    return {fields[1]: tuple(map(int, fields[2:])) for fields in output if fields[0] == kind}


def test_every_case_is_checked(output):
    assert sorted(select_lines(output, "case")) == sorted(CASES)


@pytest.mark.parametrize("name", CASES)
def test_case_passes_with_every_timing_error(output, name):
    failure_count, run_count = select_lines(output, "case")[name]
    failures = [" ".join(fields) for fields in output if fields[:2] == ["failure", name]]
    assert (failure_count, failures) == (0, []) and run_count > 0


@pytest.mark.parametrize("path", ["frame_to_send", "timer_to_send"])
def test_interrupt_transmits_within_the_turnaround(output, path):
    """The event may occur just after the main loop has masked the interrupt."""
    times = select_lines(output, "interrupt")
    (turnaround_ns,) = (int(fields[1]) for fields in output if fields[0] == "turnaround")
    (_, masked_ns), (instruction_count, handler_ns) = times["masked"], times[path]
    assert instruction_count > 0
    assert HARDWARE_DELAY_NS + masked_ns + handler_ns <= turnaround_ns
