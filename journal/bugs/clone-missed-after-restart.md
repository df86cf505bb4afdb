# A pump restart hid a cloned identity

**Found by** an independent test of the connectors.

**Symptom.** After a restart between the clone's session and the original's return, there was no `identity_cloned`,
and opens were accepted.

**Cause.** The replaced boots were only in RAM.

**Fix.** They are part of the controller's record, at up to 65 bytes each.

**Test.** `DiagnosticsTest.ReplacedBootsAreStored`.
