# `--request-id= --wait` took `--wait` for the id

**Found by** an independent test of the clients. A script's variable was unset, so its second open was a duplicate of the first and did not run.

**Cause.** CLI11 reads the next argument if nothing follows the `=`.

**Fix.** Every program refuses such an argument before it parses the command line.

A test of that fix found that `--request-id --wait` did the same, and that an empty `--public-key`, `--mqtt-host` or path of `fieldmeshd` selected
the default. These are refused too. A value may still start with a dash if it is not an option of the command.

**Cost.** A value that equals an option's name needs the form `--NAME=VALUE`.

**Test.** `test_empty_value_does_not_take_the_next_argument`, `test_option_is_not_the_value_of_another` and
`test_empty_value_does_not_select_the_default` in `tests/blackbox/cli/test_command_input.py`.
