# A restore forgot revocations from before the backup

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** The operator submitted every order signed since the backup and ran `confirm-restore`, as documented. The pump then
accepted a thief that it had revoked before the backup.

**Cause.** A backup left out `flash.bin`, because it holds the epoch key, and so held no order. The database gave only an epoch as a
floor, which later orders reached without the earlier one.

**Fix.** A backup has a flash image with the pages of orders, and no others. It is read after the database, and twice, until both readings agree.

**Cost.** 512 KiB. A backup made by 0.1.0 or 0.2.0 still has no orders, and needs a cumulative order before `confirm-restore`.

**Test.** `test_backup_has_the_orders_but_no_key_and_no_current_site_list`.
