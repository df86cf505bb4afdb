# A usage error passed terminal escapes through

**Found by** an independent test of the valves and node clients.

**Symptom.** "The following argument was not expected" printed an argument's raw escape sequence.

**Cause.** CLI11 printed its own errors, without the escaping that the commands' errors get.

**Fix.** Its failure message goes through the same function.

**Test.** `test_usage_error_passes_no_escape_sequence` in `tests/blackbox/cli/test_malformed_input.py`.
