# Two revoked controllers confirmed a restored pump

**Found by** an independent stress test. Two controllers were revoked after a backup. The restored pump heard them 15 s before the
honest ones, took them as its two witnesses, and stored their readings.

**Cause.** Two witnesses guard against one thief. To a pump that lacks their order, revoked nodes look like any other.

**Fix.** The pump needs all of its controllers, or after 30 s more witnesses than silent controllers. It takes them from its
database and from the site list, and solicits the silent ones. No quorum counts while it lacks a revocation that
[it knows of](empty-pump-serves-thief.md). Witnesses of one state no longer carry over to a return to that state.

| Rejected | Why |
| --- | --- |
| Every controller | One flat battery would make each restore wait for the operator |
| Two witnesses and a timeout | Thieves need only outlast it |

A thief who holds most of a pump's controllers, while no honest node reaches it for 30 s, still passes. Those are the same inputs as
in an honest farm whose other controllers are dead, so only the operator could tell.

**Cost.** A restore takes 30 s instead of a few if any controller is silent. It needs `confirm-restore` if half of them are.

**Test.** `QuorumTest` in `tests/core/epoch/quarantine_test.cpp`.
