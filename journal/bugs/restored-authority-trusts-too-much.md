# A restored authority accepted an edited site list, and activated an outdated block

**Found by** an independent test.

**Symptom.** `recover` adopted an edited `sites.json` without its `revision`. `firmware activate --block` selected a site's former device.

**Cause.** A list without that field was taken for version 1, which has no MAC. The command did not check whether the authority was current.

**Fix.** Such a list must state version 1, is refused by an authority that is too new to have written one, and otherwise gets a note. `--block` waits for `recover`.

**Cost.** None.

**Tests.** `SiteListWithoutItsRevisionIsRefused` and `test_restored_authority_activates_no_block`.
