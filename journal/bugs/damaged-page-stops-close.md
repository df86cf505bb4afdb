# One damaged page stopped every close, or ended the daemon

**Found by** an independent test of disk faults.

**How it showed.** With the index of request ids damaged, a close was answered `storage_failure` and never sent. An `await` for a command on
a damaged page ended the daemon. `status` showed no error.

**Cause.** The lookup of a retry preceded the close, and only some requests caught the database's exception. The protocol caught it nowhere,
so the answer to a close could end the daemon too.

**Fix.** A query of commands that meets damage is repeated without indexes. A close whose request id cannot be looked up is sent. The session turns
every exception into an error reply. A segment that needs an unreadable page counts as lost, and a change to an unreadable command is retried each second.
`storage_error` names the damage until the next start.

**Cost.** With a damaged index, each lookup scans the table.

**Left.** The pump refuses to start if it cannot read its controllers, its queued commands or the end of its inbox. SQLite cannot delete rows through a
damaged page, so pruning stops there. Both need a restore.

**Test.** `test_damaged_page_stops_no_close_and_no_request_ends_the_daemon`, for each of eight tables and indexes.
