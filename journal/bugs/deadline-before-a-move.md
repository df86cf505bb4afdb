# The deadline check ignored the overload of a reading's former pump

**Found by** tracing random scenario 1401656.

**How it showed.** 40 readings of one controller were reported late. They had waited for a pump that was offered three
times its capacity, as had thousands that the check exempted. The controller then moved, and its new pump got them in time.

**Cause.** The check asked only whether the pump that stored a reading was overloaded. The mesh was not at fault.

**Fix.** The time for which a reading's controller belongs to another, overloaded pump does not count. The reading is due
120 s after the move, as any other is.

**Test.** `ReadingForAnOverloadedPumpIsDueAfterItsMove`, which also shows that a later reading, or one of a pump within its
capacity, is still a violation.
