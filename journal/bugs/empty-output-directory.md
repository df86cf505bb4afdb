# An empty `--output` wrote the identities into the current directory

**Found by** an independent test of the operator's tools, with an unset shell variable.

**Cause.** The empty path was joined with each file's name.

**Fix.** `provision` and `replace` refuse it.

**Test.** `test_empty_output_directory_is_refused` in `tests/blackbox/authority/test_authority_recovery.py`.
