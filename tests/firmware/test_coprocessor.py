"""The results of coprocessor_test.cpp: the co-processor between a scripted node and radio."""

CASES = """
    request_uses_node_clock listening_uses_node_clock repeats_frame_until_confirmed
    stops_listening_without_node new_session_inherits_nothing
""".split()


def test_every_case_passes(run_image):
    output = run_image("coprocessor_test")
    failure_counts = {fields[1]: int(fields[2]) for fields in output if fields[0] == "case"}
    assert failure_counts == dict.fromkeys(CASES, 0)
