# An unused route can stay on a cycle

**Found by** the random campaign, in seed 782646.

**How it shows.** A relay restarts while one of its children cannot hear it, and selects a descendant of that child. The
next hops form a cycle until the child notices the dead link: at its first packet, or after 320 s.

**Cause.** The restarted relay has lost its rank, and an idle link is never verified. The stale link has no session, so
no packet can follow the cycle, and no cost rises.

**Status: open, not attempted.** Each remedy costs more than the cycle does:

- A query to each silent next hop. Settled beacons are 32 s apart, so a limit of 30 s needs queries on every
  idle next hop for the life of the battery.
- A request for a new sequence number after each boot. After a mass restart, that is a [route storm](route-storms.md).
- Ranks on flash. They change too often for its endurance.

**Test.** `test_loop_on_an_unused_route_ends_within_30_s`, an expected failure.
