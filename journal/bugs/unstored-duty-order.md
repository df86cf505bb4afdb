# A duty order that the flash refused was denied, dropped or awaited for ever

**Found by** an independent test of disk faults, in two forms.

**How it showed.** After one failed sync, a pump stored the order at its retry, but `lockout` said that it lacked the revocation. And if the root's order
for the same id, or a cancellation, was stored before the retry, the node had no key until a restart.

**Cause.** A refused duty order was described by two things that were made for other purposes.

- Its ids went into the set of stored duty ids. So storing the order later reported none as new.
- Its state went into the floor, as an epoch and a digest. A root order for the same id reaches that epoch with another digest. Two other ids exceed it,
  so the node also took a key too early, as it did after the first of two refused duty orders.
- The retry was a new hand-over, which refuses a retired key's order, evidence, and an order whose ids the root has revoked.

**Fix.** `DutyLog` keeps the ids of refused orders apart, with their serial, and the node waits for exactly those. The retry (`add_refused_order`) does not judge the order again, so
the result is that of a write that succeeded late. A repeated hand-over of such an order is accepted like a neighbour's.

**Cost.** 200 bytes of RAM.

**Test.** `OrderRetryTest`.
