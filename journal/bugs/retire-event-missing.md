# No `retire` event followed a refused order

**Found by** an independent check of the promises.

**How it showed.** A node whose flash had refused an order later adopted the new key, and never reported the old epoch as retired.

**Cause.** Below its floor a node drops its key without the event, because it may return to that epoch. Nothing made up for it. No frame was wrongly accepted.

**Fix.** The next adoption of a later epoch reports the dropped one.

**Test.** `test_epoch_is_retired_after_the_flash_has_refused_an_order`.
