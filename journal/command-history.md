# A year of commands

**Problem.** With 2.4 million finished commands, status took 3.4 s and metrics 3.1 s. Their read transactions overlapped, so SQLite could never
reset its log.

**Cause.** The query for interrupted irrigation had a partial index. To satisfy `DISTINCT destination`, the planner preferred an index on
`destination`, and so read every command. The query now names its indexes, and removes duplicates in C++. Both requests take 7 ms. The test counts the bytes that the station reads, which
no load changes.

**Pruning.** Commands go with the readings of their age. Three things had depended on keeping them for ever:

| Dependency | Options | Choice |
| --- | --- | --- |
| A request id must never run twice | State a retention; keep the commands that have an id; keep only the id | Only the id. A short `--retain-days` would otherwise turn a late retry into an open, and most clients give every command an id. |
| The restore detection compares the number of failed commands | Lower the mark before each deletion; count the deleted ones | Count them. A lowered mark would accept an older copy. |
| The valve's position follows from its last command with an effect | | It stays, with the last 10, which a status lists. |

The station selects pages of 50 commands on its read-only connection, and the node evaluates the same condition again when it deletes. So the node
spends no time on the commands that stay.
