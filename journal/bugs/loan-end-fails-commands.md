# The end of a loan failed the wrong commands

**Found by** an independent check of recorded histories. A pump failed the commands for its own controllers
that it had never heard, and kept a later command for a returned controller queued for ever.

**Cause.** A table names a lent pump, not its controllers, so the borrower guessed once, at the return.

**Fix.** The pump remembers every id that it has borrowed. An unheard controller has left if the table no
longer assigns its id, or if a formerly lent pump's summary shows that it has confirmed the present state
there. Its commands then fail, and new ones are refused.

**Cost.** Commands for an unheard controller of a returned pump stay queued until it reports to that pump. The
test that expected them to fail at once was replaced.

**Other approaches.** Any pump's summary would be the wrong evidence: a command may wait for a new identity
file while the old pump still hears the controller.
A recorded history then showed a borrower that had missed the loan's table altogether. For the commands that
it holds when it skips a table, any pump's summary counts. That is kept only in memory.

**Test.** `tests/pump/move_test.cpp`: `EndOfAPumpsAssignmentFailsOnlyCommandsForTheControllersThatItReports`.
