# An unreported insider stops the traffic of honest nodes

**Found by** the review of the project's own checks, which suspend deadlines while such an insider runs.
The threat model also claimed that a stolen pump cannot affect other pumps' messages.

**How it shows.** A stolen node advertises one hop to every pump and relays nothing. The controllers that
select it deliver nothing until it is revoked, although honest paths exist. No message is lost.

**Cause.** Adverts are authenticated hop by hop, and an insider holds valid keys.

**Why it was hard.** Only the pump could vouch for a sequence number or a distance, with a signature or
a hash chain in each advert. Devices have no signing key, and an insider could still advertise its true
route and drop what it gets. A fix needs routing that follows end-to-end receipts, for which there was no time.
A stolen pump's pacing requests slow only a pump that is overloaded, and are part of the same issue.

**Failed attempt.** A node added 18 transmissions to a link that had taken upward packets for 12 s without returning a receipt.
In 6 seeds of the test, the mean of the slowest reading fell from 89 s to 13 s. But a relay cannot verify the receipts of
other nodes. Against a thief that also sends random ones (`forge_ack`), it fell only from 63 s to 51 s. The rule would also fire
on every path to a dead or overloaded pump, and was not kept. A controller can verify its own receipts, but chooses only
the first hop, so a fix needs source routes or receipts that each relay can verify.

**Not built.** Flooding the readings that draw no receipt needs no trust in any route. But a dead pump looks the same to its controllers, and would
make each of its 3,333 nodes relay 111 readings a second. With 15 neighbours and 1 ms a frame, that is 1.8 times a channel.

**Test.** `test_sinkhole_does_not_stop_honest_traffic`.

**Resolved** by [routes that follow delivery](../route-checks.md). The test is no longer an expected failure, and the checks grant an insider no extension.
