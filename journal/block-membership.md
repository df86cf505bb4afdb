# When a block's command counts as complete

A block exists only in the site list, which a pump can hold in an outdated version. Two wrong answers followed.

**An unlisted controller.** A controller was added to a block, and the pump heard it, but the open skipped it and exited with 0. Nothing on the air names a
controller's block. Commanding it anyway could water the wrong field, so every block's command runs for the listed valves and then fails, while any pump has heard
an unrevoked controller that the list lacks. The result also clears `has_site_list`, which existing clients already treat as "incomplete". A controller that only
changes its block leaves no such evidence.

The first version missed the usual way to add a controller: an independent test installed a spare, which the old list does have. A spare that has ever been heard
would have failed every block for good after one bench test, so only one that the pump has heard in the last 5 minutes counts. Taking a known valve position
as that evidence was wrong: a queued close shows a shelved spare as `closing` for good.

**A site that is gone.** Its revoked controller failed every command of its block, for good.

| Option | Why not |
| --- | --- |
| Ignore revoked members | A stolen device that awaits its replacement leaves a field dry, and the operator must see that. |
| Clear the site's block | A later `replace` would install a device that no block commands. |
| A command `retire` | Operators already delete the row, and expect that to be enough. |
| **A flag that `provision` sets** | Chosen |

A roster may list only part of the field, and must not retire what it does not cover. So it retires a site only if it lists the rest of that site's block. A pump
honours the flag only once it knows that the id is revoked, so a close still reaches the device until then.
