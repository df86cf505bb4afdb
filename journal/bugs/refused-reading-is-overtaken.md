# Later readings overtook one that the broker refused

**Found by** an independent test.

**How it showed.** With `message_size_limit`, 30 later readings arrived first. An access list that denies one device did the same.

**Cause.** The bridge had up to 250 events in flight, and a broker announces neither limit.

**Fix.** Nothing follows an event before its answer if it is the largest so far, or the first on its topic. A probe for each of 3,333 devices would take 5 minutes at 100 ms, so after 10 s of such waits only the kind of event counts.

**Cost.** Up to 10 s after each connection. Events can still overtake if the broker changes its rules during a connection, or denies a device that first appears after those 10 s.

**Test.** `test_no_reading_overtakes_a_refused_one`.

## A device that appears later

The 10 s were spent once for each connection, and a topic counted as accepted only after a probe. Now each answer counts, and the budget regains a tenth of the time, so a new device
is probed again (`AcceptanceTrackerTest`). A rule that changes during a connection remains. MQTT does not announce it, so only one event in flight would prevent that: 10 readings a second
at a round trip of 100 ms, where a full pump has 111. `test_no_reading_overtakes_one_that_a_new_rule_refuses` is the expected failure.
