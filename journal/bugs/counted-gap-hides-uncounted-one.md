# A counted gap hid one without a count

**Found by** the stricter checks of `RandomHolderTest`, seed 24556. An emptied former borrower counted 3 lost readings of a controller, and said nothing of 8 further ones.

**Cause.** A gap without a count and without a stream is stored only if the controller has no other gap. That rule is for revoked controllers without a record, which each boot reports again.
A former pump that has stored no message has no stream either.

**Fix.** The gap of a controller with a record always names a stream other than 0.

**Test.** `CountedGapOfAFormerPumpDoesNotHideAnUncountedOne`.
