# The package's units broke a restore, and an upgrade started a stopped node

**Found by** an independent test of the package, in a virtual machine.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the documented restore, both units failed with `STATE_DIRECTORY` | With `DynamicUser=`, the data directory's path is a symbolic link, and the manual said to move it aside | The installation page gives the commands for its target |
| An upgrade started a pump's node that the operator had stopped | Restarting the station pulled in its `Wants=` | `postinst` restarts without requirements |

**Tests.** Both need a running systemd, so they were checked in the virtual machine.
`test_upgrade_restarts_services_without_their_dependencies` in `tests/blackbox/distribution/test_packaging.py` checks the call
that `postinst` makes.
