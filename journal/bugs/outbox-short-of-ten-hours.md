# The outbox held less than ten hours

**Found by** the promise check, after which the promise had been lowered to 1,150 readings.

**How it showed.** A controller refused its 1,237th reading, and a drained log refilled only 9.1 to 9.5 hours.

**Cause.** Each settlement took a record of 16 bytes, so a page held 17 readings instead of 18. Two pages were reserved for those records.

**Fix.** The second write of a message's commit marker settles it, which takes no space. One message in 64, and the first of each session, still has a record,
for the pump's time. One page is reserved.

**Failed attempt.** Records without a stream id and settlements of 8 bytes. On paper, a backlog that drains half as fast again as it grows still left 1,217.

**Cost.** A settlement whose sync has failed can be found by the next boot. It is true all the same.

**Test.** `OutboxCapacityTest`, at six drain rates.
