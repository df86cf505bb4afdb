# `provision -o ''` wrote secret identities into the current directory

**Found by** an independent test of the operator's tools. A script's variable was unset.

**Cause.** An empty path selects the current directory, or counts as an option that was not given.

**Fix.** Every option of `fieldmesh`, `fieldmesh-harness` and `fieldmesh-station` that takes a path refuses an empty one.

**Cost.** A script that passes an empty path to mean "none" must omit the option.

**Test.** `test_empty_path_is_refused_before_any_write` in `tests/blackbox/cli/test_command_input.py`.
