# A pump below its reserve called a running open `cancelled`

**Found by** an independent test of the core. The pump first heard a controller while it was below its 32 MiB reserve, transmitted an open, restarted and got a cancel.

**Cause.** The controller's record was held back with its reading, while its commands were committed. The next boot took the missing record as proof that the open was never transmitted.

**Fix.** An image from before the first contact has the same disk, and the same fix covers both: a withdrawn command of an earlier boot is `unknown`. The
controller closes the valve at its next contact, because a pump without its record states a new disk.

**Test.** `PumpImageFromBeforeTheFirstContactCancelsNoRunningOpen`.
