# A cancellation with the last free serial could not be repeated

**Found by** the seeded test of the authority's commands, with seed 200309.

**Symptom.** With 7 serials that are not void, the repetition of a `cancel-duty-key` whose output was lost was refused until `--void`, which is not yet safe for a stolen key.

**Cause.** Each cancellation takes a new serial, and `delegate` reserves one.

**Fix.** If no serial is left and the newest delegation is a cancellation, the command signs that one again.

**Rejected** (by reading). Every repetition could keep its serial. But a restored authority may not know of a newer key. A node refuses its cancellation because the new serial conflicts with that key,
and would take an old serial for a duplicate. So below the limit a repetition still takes a serial, and `delegate` asks for `--void` sooner.

**Cost.** An outdated authority that is exactly at the limit now signs such a duplicate, which cancels no newer key. `--orders` prevents that.

**Test.** `CommandTest.CancellationWithTheLastSerialCanBeRepeated`.
