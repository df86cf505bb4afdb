# A downgrade misread new records

**Found by** an independent test of the operator's tools.

**How it showed.** A node was upgraded from 0.1.0, stored a reading or an order, and ran 0.1.0 again. The pump then
stored readings with extra leading bytes, readings were lost and reordered, and a relay fell back an epoch and
forwarded a revoked controller's traffic.

**Cause.** The format version is in each page's header, but the upgraded node appended its records to the open page of
version 1. So 0.1.0 saw no later version and decoded them as its own.

**Fix.** A log whose last page has an older version treats that page as full. Pages now have version 3.

That alone is not enough. The released daemons read a region with a later page as empty and keep running, so a relay
would still forget its revocations. They do refuse a `node.json` above version 1, so the daemon raises that to 2 before
it writes to the flash. It overwrites the one digit, which works on a full disk.

A first attempt read only the header's version byte. One flipped bit then closed a current page, which
`PageHeaderTest` noticed. The header's checksum now decides.

**Cost.** Each log leaves the rest of one page unused after an upgrade, until that page is evicted. A downgrade needs
a backup from before the upgrade.

**Tests.** `StoredFormatTest.PageOfAnOlderVersionTakesNoRecord`, and `test_released_data.py`, which now runs on the
files of both releases.
