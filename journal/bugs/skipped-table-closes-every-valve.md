# A skipped order with moves closed every valve of the farm

**Found by** independent tests of the operator's tools and of the core, in [the fix for a missed loan](missed-loan-drops-close.md).

**Symptom.** After a move that was signed and never submitted, or a withdrawn replacement, the next move closed the valves
of controllers that no order had named, and withdrew their queued opens.

**Cause.** A gap in the table versions was the only sign of a missed loan, and said nothing about whom it concerned.

**Fix.** The authority knows every table, so each order states the ids whose moves may have been undone in the last versions.
A node suspects a loan only for those controllers, and for the controllers of those pumps.

**Rejected.** Letting the pump decide fails because the pump skips the same tables. One version number for the last return
still closed every valve when a return and another move followed each other closely.

The first form listed the ids without their versions. A further test showed that a pump's loan that every node had seen
then closed its valves at each gap within the next 8 tables.

**Cost.** Orders with moves have version 3, and 9 bytes more, plus 3 for each listed id and 9 for each of their versions. A node still closes if it skips
8 tables or more, or a table in which more than 63 single moves ended.

**Tests.** `AssignmentHistoryTest` compares the history with every skipped interval of 300 random sequences of tables.
`SkippedAssignmentOfOtherControllersLeavesTheValveAndItsCommands` is in `tests/transport/valve_safety_test.cpp`.
