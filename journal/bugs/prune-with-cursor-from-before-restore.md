# The socket's `prune` deleted unread messages after a restore

**Found by** an independent test of the fixes for cursors.

**Symptom.** A client has read through cursor 7, the database is restored, and 6 new readings arrive. `prune` with
`through` 7 deleted 5 of them.

**Cause.** `through` is an inbox cursor or a reading cursor, and the two are equal until the first restore. The request
did not say from which boot it is.

**Fix.** `prune` takes `boot`, as `inbox` does. Without it, a cursor that a restore has reused is refused, unless the same
connection has read the present inbox up to it. The station prunes with reading cursors.

**Rejected.** Accepting what any connection has read in this boot: the MQTT bridge would vouch for another client's cursor.

**Cost.** After a restore, a client that reads and prunes on different connections must pass `boot`.

**Test.** `test_prune_with_a_cursor_from_before_a_restore_keeps_unread_messages` in `tests/blackbox/station/test_station_cursors.py`.
