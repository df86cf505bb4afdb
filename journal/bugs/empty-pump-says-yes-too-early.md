# A pump with an empty disk said "Yes" before it learned of a spare

**Found by** an independent test of the core, in [the fix for forgotten devices](lockout-forgets-heard-devices.md).

**Symptom.** For about a second after its start, the pump answered "Yes", although a spare that it had heard before it lost its
disk shared the thief's key.

**Cause.** The other pump can name the missing devices only after the empty pump's table has arrived, but its own summary
and its answer to a probe came first.

**Fix.** The acknowledgement of a whole table carries the missing ids. Until a pump has one from another pump, it shows that
pump as `counting`.

**Cost.** Up to 48 bytes in an acknowledgement, and a pass over the stored devices for each whole table.

**Test.** `TableCountsAsCheckedOnlyWithItsMissingControllers` in `tests/pump/summary_exchange_test.cpp`.

The exchange between all pairs has since been replaced by [an overlay](../summary-overlay.md).
