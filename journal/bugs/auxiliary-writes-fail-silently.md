# Failed writes of contacts.json and of an image raise no storage error

**Found by** a review of the failed writes.

**How it showed.** The daemon only logged them, so neither `status` nor `storage_failure` showed that the lockout's evidence or an update could not be stored.

**Cause.** `storage_error` asked the flash, the database and the installer, and the update's file only about a manifest.

**Fix.** Both report their last failure. Nothing may write the update's file again, so the daemon rewrites the failed range with its present contents every 10 s, and that success ends the error.

**Cost.** As with any storage error, the console shows the valves as unknown meanwhile.

**Test.** `test_auxiliary_write_faults.py`.
