# Commands did not find the site list under the systemd units

**Found by** an independent test of the clients. `valve close --block`, `lockout` and every site name failed without `--sites`.

**Cause.** With `DynamicUser=yes`, `/var/lib/fieldmesh/ID` is a symbolic link into `/var/lib/private`. The command compared the
parent of its target with `/var/lib/fieldmesh`. The test had used a plain directory.

**Fix.** The directory is compared with the entry of the same name in `/var/lib/fieldmesh`.

**Cost.** None.

**Test.** `test_packaged_site_list_is_the_default` in `tests/blackbox/cli/test_group_coverage.py`. It builds the layout in a mount
namespace, and does not run systemd.
