# The console never confirmed the close of a block

**Found by** an independent test of the connectors. After an Open that failed while the station was down, the dialog
stayed at "Close North: 0 of 2 valves confirmed" in 6 of 8 rounds, although both closes were applied.

**Cause.** A valve was confirmed only if its latest command was the one in the reply. The close that reserves the open's id can be
stored later, and so can another client's.

**Fix.** Any applied close that is a closed valve's latest command confirms it, in a table that was requested after the reply.

**Rejected.** A comparison of timestamps fails when the clock steps. Repeating the close after the reservation does not cover other clients.

**Test.** `tests/blackbox/console/test_console_commands.py`: `test_later_close_confirms_the_close_of_a_block`.
`test_earlier_close_does_not_confirm_the_close_of_a_block` guards the other direction.
