# An empty pump served a thief in a farm's first 7 days, and so did one with only revoked controllers

**Found by** the project's review of limits (the 7 days), and by an independent test (the revoked controllers).

**How it showed.** A pump acknowledged the reading of a revoked device while `status` showed 1 of 8 witnesses.

**Cause.** The quarantine had a third state, "serves but is unconfirmed", and several ways into it. One was an empty database within 7 days of a date in the identity.
Another was an electorate that had become empty. [Four earlier fixes](empty-pump-serves-thief.md) each narrowed the first way, and kept the state.

**Fix.** The state is gone: a pump waits until it is confirmed. If its database gives it no electorate, the site list does, and without one it needs 8 controllers or another
pump. `confirm-restore` is the only other way out. `cluster up` and the scenario harness send it to the pumps of a farm that they create. The dates, the clock checks and two of the three
texts of `station.unconfirmed` are deleted.

| Option for declaring a farm new | Why not |
| --- | --- |
| `fieldmeshd --new-farm` | It stays in the unit or the configuration file, which outlive the data directory. |
| A file from `provision` that the first start deletes | The authority's copy is not deleted, and is what an operator copies again after a disk loss. |
| A confirmation that lasts until the first controller | An image of that disk would serve any thief. |
| Two empty pumps confirm each other | Neither knows anything. Two lost disks, or a spare beside a lost disk, would serve a thief. |

**Cost.** A new farm with fewer than 8 controllers, and no majority of a site list, needs one command. So does such a pump after a disk loss. A pump that 0.4.0 has
left serving unconfirmed counts as an ordinary one, so that the upgrade stops no farm.

**Test.** `SafeStartTest` and `tests/blackbox/daemon/test_outdated_pump.py`.
