# Four faults around duty keys

**Found by** an independent test.

**Symptom.** A duty order and a root order for one id gave epochs that depended on their sequence. A retired delegation could not be submitted twice. Concurrent revocations lost an id from the key's file. `sites.json` lacked the ids of a take-over.

**Cause.** A hand-over dropped a duty order whose ids the root had revoked, but a neighbour's was stored. The check knew only the newest key. The file had no lock. The take-over wrote no list.

**Fix.** The order is stored, and `submit` warns. The check reads the key of the order's serial. `revoke` locks the file. Each command that takes over ids rewrites the list.

**Cost.** Such a duty order uses up the key's limit.

**Tests.** The last three tests of `test_duty_key.py`, and `TakeOverChangesTheStateAndTheSiteList`.
