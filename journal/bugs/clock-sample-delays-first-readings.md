# The check of a clock sample doubled the late messages of strips

**Found by** paired random scenarios: on ten lossy strips, late messages rose from 250 to 488 across the changes that
include [the fix of a delayed request](delayed-request-shifts-send-times.md).

**Cause.** No handshake of a long route takes under 3 s, so its controllers had no clock origin. That fix made their first readings wait for the
answer to the stream request, which takes 40 to 50 s on a congested strip. The table has the messages that were late or unacknowledged
130 s after the end of 16 runs, on eight strips that were chosen because they fail.

| Build | Messages |
| --- | --- |
| With that fix | 2,022 |
| Without its repeated requests | 1,673 |
| Also without its wait, so with wrong send times | 961 |
| Failed attempt: a bound from the first hello, if the handshake is within 3 s of the route estimate | 1,776 |
| Failed attempt: also no wait for the last repeated request | 1,810 |
| Undone: a bound from any handshake within four route estimates | 973 |

**Partial fix.** The hello is a second clock sample. The reply has the pump's time, and now echoes a random token of the copy that it was made for, so lost copies add no error.
If that round trip is within the route estimate, the request carries the resulting upper bound of the origin, and readings follow at once.
The pump takes the earlier of the bound and the request's sample. A round trip separates the two, so one pause cannot delay both. Any slower handshake keeps the wait.
A handshake whose first hellos were lost now also yields an origin.

**Wrong guesses.** We first blamed the repeated requests. The first comparisons counted only delivered messages, which made the slowest build look better.

**Rejected.**

- Storing the bound as the origin: a refill would keep its error, because only the pump can lower it.
- A time or an index in place of the token: a relay could name a later copy, and so make send times too early.
- No send time for the first readings: it loses what a second sample can keep.

**Undone.** The first version accepted four route estimates, which covers a congested strip. An independent test of it stalled the pump over the hello and again over the
request, and `sent_us` was 11.5 s late at 24 hops. A wrong time is worse than a late message, so congested strips wait again, and keep most of the cost.

**Result of that version on fresh seeds.** On 19 strips at 10% or 20% loss, late messages fell from 653 to 333 and the median latency by 20 ± 8%. Six fail in either build, so [the issue](late-messages-on-strips.md) stays.
Of 200 other scenarios, one failed before and two fail now. The new one, the overloaded field 8810198, fails with one of 8 radio seeds in either build. 100 scenarios with moves pass in both.

**Cost.** 3 bytes in each hello and reply, and about 300 bytes of RAM. If separate faults delay both the hello and the request, send times can be late by the shorter delay, up to one route estimate,
as after a request that is delayed by that much.

**Tests.** `tests/pump/send_time_test.cpp`: `ReadingsFollowTheRequestAtOnceOnALongRoute` and `HelloDatesTheReadingsThatFollowADelayedRequestOnALongRoute` fail without the fix.
`IgnoresADelayedHelloAndADelayedRequestOnALongRoute` fails with the first version, and `ReplyDatesTheAnsweredHelloOrElseTheFirst` checks the token.
The expected failure `KnownIssueTwoDelaysWithinTheRouteEstimateMakeASendTimeLate` shows the remaining error. No node can tell such a delay from the route's own latency.

**Since [range reconciliation](../range-reconciliation.md).** Each reading of a running boot has `sent_error_us`. `ErrorBoundCoversTwoDelaysWithinTheRouteEstimate` asserts that it covers the remaining error.

**Since then,** a pump that sees many slow handshakes [lets readings follow at once](../crossings-of-a-strip.md).
