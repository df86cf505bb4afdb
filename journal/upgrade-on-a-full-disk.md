# `prune` cannot free a disk that is full at an upgrade

**Open.** Found by an independent test of the operator's tools, in 6 of 6 runs.

**Cause.** The migration of `station.db` needs space, and `prune` and opens need the migrated schema.

**Not tried,** for lack of time: pruning a database of an earlier schema. There is no test yet.
