# A command for another pump's controller stayed queued

**Found by** an independent test of the core, 118 times in its histories.

**How it showed.** The local socket accepted a message or a valve command for a controller of another pump. It stayed `queued` for good, or ran after a later move.

**Cause.** A pump learns a controller's pump from its first report, and took each unheard controller for its own unless a [loan had ended](borrower-keeps-commands.md).

**Fix.** An unheard controller counts as moved away once another pump's summary shows that it has confirmed the present state there. Its queued commands are `refused`, and new ones
get `invalid_destination`. A controller that the site list or the table assigns to this pump is exempt, so a stolen pump cannot claim it.

**Rejected.** Refusing by the site list alone. The daemon reads it only at its start, and an outdated one would fail the commands of an own controller.

**What no pump can know.** A controller that no reachable pump has heard in the present state looks like an own one that is switched off, so its commands wait until then.

**Cost.** A command no longer waits for a controller's new identity file, unless the new pump's daemon has started with the new `sites.json`.

**Tests.** `tests/blackbox/test_foreign_controllers.py`.
