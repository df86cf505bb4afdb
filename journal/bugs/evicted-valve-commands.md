# A controller's inbox lost valve commands at a restart

**Found by** an independent test of the core.

**Symptom.** After a backfill and a restart, three acknowledged valve commands were missing from a controller's inbox, and a resuming client got `messages_missing`.

**Cause.** The daemon saved messages in files of 16, and kept the rest in memory, because the flash was assumed to hold at least 16 valve commands. It evicts
by bytes, and checkpoints and ledgers share those pages. A backfill saves the ledger with each answer.

**Fix.** The daemon also saves the incomplete segment, as `inbox/partial.json`, whenever it has a new valve command. Application messages need no such copy,
because the flash keeps them until their segment is durable.

**Rejected.** A short segment for each command would keep only 512 of them instead of 8,192. Holding the page until the command is saved would let a full disk stop the ledgers and the opens.

**Cost.** One synced file for each valve command, or for each burst of them. A controller with a full disk shows a `storage_error` from its first valve command on.

**Test.** `test_valve_commands_outlast_their_flash_records`, which destroys the records instead of waiting for a backfill to evict them.
