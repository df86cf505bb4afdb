# A restore rolled the site list back

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, `valve open "Long Acre"` opened the device that had been there at the time of the backup, and `lockout`
did not wait for a newer one.

**Cause.** The backup held `sites.json` under its own name, and nothing can tell from a list that a later one exists.

**Fix.** The backup names it `sites.backup.json`. Until the operator copies the current list, a name is refused.

**Cost.** One more step in a restore, unless the list is in `/etc`. A plain copy of the directory still brings its own list.

**Test.** `test_backup_has_the_orders_but_no_key_and_no_current_site_list`.
