# The socket's `prune` deletes unread messages after a restore

**Open.** Found by an independent test of the fixes for cursors.

**Symptom.** A client has read through cursor 7, the database is restored, and 6 new readings arrive. `prune` with
`through` 7 deletes 5 of them.

**Cause.** `through` is an inbox cursor or a reading cursor, and the two are equal until the first restore. The request
does not say from which boot it is.

**Not tried,** for lack of time: requiring `boot` for a cursor that a restore has reused. The station's own pruning would have to pass it.

**Test.** `test_prune_with_a_cursor_from_before_a_restore_keeps_unread_messages` in `tests/blackbox/test_station_cursors.py`.
