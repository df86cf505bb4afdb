# A POST ignored its query

**Found by** an independent test of the clients. `valve?expiry_s=1` opened with the default expiry, and `ping?timeout_s=5` delayed every close by 10 s.

**Cause.** Only GET routes checked their parameters, and a target with a query was always given to the single thread for commands.

**Fix.** A POST with a query is refused with 400, and the thread is chosen by the path alone.

**Cost.** None.

**Test.** `test_post_with_a_query_is_refused` in `tests/blackbox/cli/test_command_input.py`.
