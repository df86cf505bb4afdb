# `service.db` stopped backups and pruning

**Found by** an independent test of the connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a damaged file, `backup` and `prune` failed | Only a starting bridge handled damage | Every reader takes it as the start of the inbox, and the next save replaces it |
| On a full disk, `prune` kept readings that the broker had | The position's rollback journal needed space | The bridge allocates the file at its start, and on a full disk saves without a journal |

**Cost.** A power loss during such a save can damage the file, after which readings repeat.

**Test.** `tests/blackbox/station/test_station_bridge_faults.py`: the tests of the position.
