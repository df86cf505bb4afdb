# A command for another pump's controller stayed queued

**Found by** an independent test of the core, 118 times in its histories.

**How it showed.** The local socket accepted a message or a valve command for a controller of another pump. It stayed `queued` for good, or ran after a later move.

**Cause.** A pump learns a controller's pump from its first report, and took each unheard controller for its own unless a [loan had ended](borrower-keeps-commands.md).

**Fix.** An unheard controller counts as moved away once the site list and the table assign it elsewhere, and another pump's summary shows that it has confirmed the present state there. Its queued commands are `refused`, and new ones
get `invalid_destination`.

**Rejected.** Refusing by the site list alone. An outdated one would fail the commands of an own controller.

**Regression.** An independent test of the fix gave a controller to another pump by its identity file, and copied the new `sites.json` without restarting the daemon. The new pump failed its
commands until it had heard it, because the former pump's summary never ages. The daemon now reads a changed list before the next command, and the summary alone no longer counts.
A second test queued a close before it copied the list, and the next summary refused it. So the daemon also looks for a change whenever its timers run.

**Open.** Without a site list, the command still stays queued (the expected failure of `test_commands_fail_once_the_other_pump_reports_the_controller`). The failed attempt is the regression above. A controller that no reachable pump has heard in the present state looks like an own one that is switched off, so its commands wait until then.

**Cost.** A command no longer waits for a controller's new identity file, if the new pump's daemon has an outdated `sites.json`. One `stat` for each command and each run of the timers. Loading a changed list of 40,000 sites pauses the daemon for 0.65 s.

**Tests.** `tests/blackbox/daemon/test_foreign_controllers.py`.

**Since 0.4.0** ([compare-and-set](../valve-compare-and-set.md)). An open that was never transmitted now expires. A close or a message still waits, and a close is `overdue`. Tests: `OpenForAnUnheardControllerExpiresAndACloseIsOverdue`, `test_open_for_another_pumps_controller_expires_without_a_site_list`.
