# An installer with its own process group survived its timeout

**Found by** an independent test, before the release.

**How it showed.** An installer that began with `exec timeout 60` was logged as killed, and then finished installing a `failed` image.

**Cause.** The supervisor killed only its own process group, which `timeout` leaves.

**Fix.** It also kills the program and the group that the program leads.

**Cost.** None.

**Second fix.** A child that had moved to a further group or session still survived. The supervisor is now a child subreaper, and at the timeout kills its children in `/proc` until it has none.

**Left.** Such a child survives if its supervisor alone is killed with SIGKILL, or if it runs as another user.

**Test.** `test_hung_installer_is_killed_with_its_children`.
