# A valve stayed open on a controller that could not store an order

**Found by** an independent check of recorded histories. The controller's writes failed, a move or a rotation arrived, and a later close never did.

**Cause.** A node without its last order has no key and ignores assignments. The detector of an exclusion waited for beacons of a later epoch, which it did not get.

**Fix.** A missing order starts that detector too, so the valve closes after 30 s. Closing at once would let one failed write end an opening.

**Limit.** A pump that cannot store an order has no key either, so its close waits, as that of a pump that is cut off. Nothing may be sent under a stale key.

**Test.** `OrderThatTheFlashRefusesClosesTheValveUnlessItIsSoonStored`.
