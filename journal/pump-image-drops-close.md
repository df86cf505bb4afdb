# A pump's rolled-back image drops an undelivered close

**Found by** an independent test of the core, with a loop device. It is open.

**How it shows.** The valve stays open for its duration. With an image from before the open, the pump shows `closed` until the next contact.

**Cause.** The image preserves every inode and time stamp, so it is bit for bit the disk of a pump that lost power before the close. No other node has the close.

**Why it stays.** The pump could only close every valve at each restart, which must leave valves unchanged. It could also show every position as `unknown` from each
restart until the next contact. That would correct the position but not the valve, and was not built.

**Test.** The expected failure `KnownIssueRolledBackPumpImageDropsAnUndeliveredClose`.
