# A restore for a downgrade wrote a `service.db` that 0.4.0 refuses

**Found by** a tester.

**Symptom.** Station 0.4.0 published every reading again at each start, and could not prune.

**Cause.** The copy read the position and saved it in the current schema.

**Fix.** The copy keeps the schema version. That of an unreadable file is empty.

**Cost.** None.

**Tests.** `test_restore_keeps_the_schema_version_of_the_publish_position`.
