# The console let an open run after a later close

**Found by** an independent test of the connectors, in two ways.

- The user clicked Close, Open and Close while the daemon was paused. The tab held the open behind the first close and posted it after
  the second. Both closes failed, and the valve opened.
- The user reloaded the page while an open was delayed, and closed every valve before the table had loaded. The open then ran.

**Cause.** `postOpen` did not check whether its open had been withdrawn while it waited. A close of all valves took its valves from the
table, and so matched no unresolved open while that was empty.

**Fix.** Each post of an open checks first. A close of all valves matches every open.

**Cost.** If a block's open still waits in the tab when one of its valves is closed, none of the block opens. The console says so.

**Test.** `tests/blackbox/console/test_console_commands.py`: `test_open_that_waits_for_a_close_is_not_sent_after_a_second_close` and
`test_close_of_all_withdraws_an_open_before_the_table_has_loaded`.
