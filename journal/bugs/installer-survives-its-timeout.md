# An installer with its own process group survived its timeout

**Found by** an independent test, before the release.

**How it showed.** An installer that began with `exec timeout 60` was logged as killed, and then finished installing a `failed` image.

**Cause.** The supervisor killed only its own process group, which `timeout` leaves.

**Fix.** It also kills the program and the group that the program leads.

**Cost.** None.

**Left.** A child that moves to a further group survives, and so does such a program if its supervisor is killed.

**Test.** `test_hung_installer_is_killed_with_its_children[process_group_leader]`.
