"""Bytes in arguments and requests that must not be passed on or ignored."""


def test_usage_error_passes_no_escape_sequence(run_fieldmesh):
    errors = run_fieldmesh("status", "-s", "none", "\x1b[2J", expected_status=2).stderr
    assert "\x1b" not in errors and "\\x1b[2J" in errors
