# An original directory was taken for a restored copy

**Found by** a review of the restore detection, and an independent test of the operator's tools.

**How it showed.** The pump was quarantined, closed its valves and replaced its tokens after `chmod -R` or `chown -R` on its directory. So it was at the second
start of a directory of 0.1.0, if the first had met a full disk or had been refused. A refused start also raised the version of `node.json`.

**Cause.** A change of owner or mode sets the anchor's change time, as a restore does. A directory of 0.1.0 has no anchor, so the change time of `node.json`
decides, and raising its version destroyed that before an anchor was saved.

**Fix.** `node.json` also has the anchor's birth time, owner and mode. An anchor with that birth time is the original if the daemon stopped cleanly with it, or if its owner or
mode differs. The version rises only after the stores have opened. Without space for `node.json`, an empty file whose name has its change time keeps the verdict.

**Rejected.** The birth time alone. It misses a copy that is written over the directory after a crash.

**Left.** A `chmod` that changes nothing still counts as a restore after a crash, and so does any on a file system without birth times or before the first start of this version.

**Test.** `test_change_of_permissions_is_no_restore`, `OriginalStaysCurrentIfItsAnchorCannotBeSaved`, `test_refused_upgrade_leaves_the_manifest_unchanged`.
