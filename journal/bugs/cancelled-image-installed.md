# A cancelled image was installed

**Found by** independent tests: on a full disk, behind a relay on trial, and in a dense yard after a heal.

**Cause.** A manifest counted only once it was on the flash, and a refused one was never requested again. A source sent the activation first and
without a limit, but the cancellation only in one of its 2 client turns, up to 25 s later.

**Fix.**
- A verified manifest that cannot be stored stays in RAM, supersedes the slot's, is served, and is retried every 10 s. The superseded slot is invalidated in place, so a restart does not revive it.
- A source sends a newer image's manifest before an activation, without a turn. The frames are unchanged, and 0.4.0 accepts that order.
- An activation waits up to 10 minutes for a newer revision that a peer has named. Further claims do not extend that, so a thief gains 10 minutes for each signed file.
- Every node advertises a cancellation within 10 s. In a check against daemons of 0.4.0, one did not cross the version boundary for minutes: a neighbour's equal advert suppresses that of the boundary node (by reading).
- A failed erase no longer stops all requests for 10 minutes.

Rejected by reasoning: offering every manifest before its chunks. Each update would then set the whole farm polling long before the chunks arrive.

**Cost.** About 300 bytes of RAM.

**Tests.** `tests/core/update/update_withdrawal_test.cpp`, `CancelledImageStaysCancelledIfTheCancellationIsLost`.
