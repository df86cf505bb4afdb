# An unreported insider stops the traffic of honest nodes

**Found by** the review of the project's own checks, which suspend deadlines while such an insider runs.
The threat model also claimed that a stolen pump cannot affect other pumps' messages.

**How it shows.** A stolen node advertises one hop to every pump and relays nothing. The controllers that
select it deliver nothing until it is revoked, although honest paths exist. No message is lost.

**Cause.** Adverts are authenticated hop by hop, and an insider holds valid keys.

**Status: open, not attempted.** Only the pump could vouch for a sequence number or a distance, with a signature or
a hash chain in each advert. Devices have no signing key, and an insider could still advertise its true
route and drop what it gets. A fix needs routing that follows end-to-end receipts, for which there was no time.
A stolen pump's pacing requests slow only a pump that is overloaded, and are part of the same issue.

**Test.** `test_sinkhole_does_not_stop_honest_traffic`, an expected failure.
