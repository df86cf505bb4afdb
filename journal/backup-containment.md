# When one backup holds another

**Problem.** Rotation chose by name, and so by the clock, and deleted the only copy of readings after a disk loss.

| Option | Verdict |
| --- | --- |
| A serial in each backup | It restarts with a lost disk, and says nothing about contents or damage. |
| Comparing every row | Exact, but it reads two whole databases for each pair, and still needs a rule for pruned rows. |
| The boots in `node.json` | They survive the loss of `station.db` alone. |
| The last row of each table that only grows, then verification of the holder | Chosen. It reads a few pages for each pair. In the usual case the holder is the new backup, which is verified anyway. |

The rows include their receive or creation time, which a refill does not reproduce. The earlier rule took `cursor <= last_pruned_cursor` as proof, which is false after a loss and a
pruning. A missing row now counts as pruned only if both copies give the backup's last message the same reading cursor and record the same disk loss. Settings and programs can change,
so across a loss they must be equal, and otherwise only readable. Every doubt keeps the backup.

Names still decide when a backup is due, and break ties between equal contents. Neither can lose data. Orders are not compared, because every node has them.
