# `revoke --file` refused lists that a roster would pass

**Found by** an independent test of the operator's tools: ids such as `17.0`, and quoted cells or CR line ends in a list without a header.

**Cause.** Only the roster accepted a decimal format, and a list without a header was split at LF.

**Fix.** Both share the parser of ids, and the list accepts any line end and quoted cells. A test of the fix found that the site name
`2.0` then selected id 2, so only a column of ids takes that format.

**Test.** `test_revoke_reads_a_file` in `tests/blackbox/authority/test_authority.py`.
