# A delayed stream request shifted the send times of a whole backlog

**Found by** an independent check of recorded histories, as errors of 5 to 10 s after a controller's restart. An independent test of the core traced it, and
reached 15 s by pausing the pump.

**Cause.** A handshake of over 3 s gives the controller no clock origin. The pump then dated the backlog by the one clock sample in the stream request, however long that had waited.

**Fix.** Such a controller sends no early messages, and measures the request's round trip. If that exceeds the route estimate by 3 s, it repeats the request, at most twice in a boot.
The pump keeps the least delayed sample.

**Rejected.** An unknown time after a slow request would have left ten hours of readings undated after any lost segment. The pump cannot correct the sample from the handshake,
because a delayed reply and a delayed request look the same.

**Cost.** After a slow first handshake, the first reading of a boot takes one more round trip, and up to three on a congested path.

**A restart before the retry.** An independent test of the fix showed 12 s: the pump had stored the delayed sample, and dated the ended boot's backlog by it.
A request's sample now becomes the origin only if a reading or a report follows in the same session. Otherwise `sent_us` is null.
That also leaves a backlog undated if the pump restarts just after such a request.

**The last repeated request.** Other random timers failed this fix's test, and a sweep of the pause's length showed errors of up to 3.5 s. A request that was repeated
just before the pause ended was within the 3 s of tolerance. The limit is now the route estimate alone, and the two retries are counted per session.
On long routes, [the hello now replaces the wait](clock-sample-delays-first-readings.md).

**Test.** `tests/pump/send_time_test.cpp`: `IgnoresADelayedRequestAfterASlowHandshake`, `IsUnknownIfTheControllerRestartsDuringADelayedRequest`, `IgnoresTheDelayOfTheLastRepeatedRequest`.
