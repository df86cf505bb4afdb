# States beyond the id limit wore out the flash

**Found by** reading, and reproduced with two copies of an authority that each revoked 5,000 ids in another partition. After the heal, the
node with the lower epoch fetched, wrote and refused the other's order without a pause: 1.7 MB a minute.

**Cause.** An order is evaluated only with its last chunk. Nothing remembered the refusal, and each chunk counted as progress.

**Fix.** A node remembers the last 16 orders that exceeded a limit, until it stores another, and refuses their heads. Its requests then back off to 4 s.

The two states still cannot merge. They are past the stated limit of 8,192 ids, which one authority never exceeds.

**Cost.** 68 bytes of RAM.

**Test.** `StatesThatExceedTheIdLimitTogetherKeepTheirKeysAndBackOff`.
