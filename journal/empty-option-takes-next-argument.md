# `--request-id= --wait` took `--wait` for the id

**Found by** an independent test of the clients. A script's variable was unset, so its second open was a duplicate of the first and did not run.

**Cause.** CLI11 reads the next argument if nothing follows the `=`.

**Fix.** Every program refuses such an argument before it parses the command line.

**Cost.** None.

**Test.** `test_empty_value_does_not_take_the_next_argument` in `tests/blackbox/test_command_input.py`.
