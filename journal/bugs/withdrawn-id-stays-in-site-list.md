# A withdrawn id stayed in `sites.json`

**Found by** a tester, by reading.

**Symptom.** A list that was written between `revoke` and `withdraw` kept the id as revoked, and its site as retired. A starting pump awaits an order for each such id.

**Cause.** Only the next `provision` wrote the list, and `withdraw` did not ask for one.

**Fix.** `withdraw` ends the retirement, rewrites a list that has the id with a new revision, and says to copy it. It leaves any other list alone, because `recover` would refuse the pumps' copies as older.

**Cost.** None.

**Tests.** `CommandTest.WithdrawalRemovesTheIdFromTheSiteList`.
