# Settings

An operator must be able to change small values, such as the reading interval, on a controller that may be off for days. Either disk may be old or
empty, and the controller may be moved. Only the chosen design was built.

| Design | Why it was set aside |
| --- | --- |
| A message in the command stream | An acknowledged message is never sent again, so an empty controller keeps its defaults for ever, and nothing says what it has. |
| A signed object that spreads like an activation | Every change would need the authority, and reach 40,000 nodes. |
| One revision for all values | A pump with an empty disk that changes one name would erase the others. |
| A merge on both ends | A stolen pump could send the highest revision, and no successor could change the value again. |
| A digest in every `DeviceReport` | 4 bytes in every report and stored record of a farm without settings |
| A query in every session | Two more segments for each controller in a cold start |

Chosen: a last-writer-wins map that only the pump merges, and a compare-and-set on the controller. The pump merges a report only when it differs
from the previous one, so the operator can override whatever the pump has seen. The compare-and-set also makes a replay harmless, since revisions
never return. The digest takes no bytes while there are no settings, so a farm without them sends the same bytes as before.

One segment holds the whole map, which limits it to 6 names of 20 bytes and makes each write atomic. A tombstone competes for those entries. Without
the floor, evicting one would let an old disk bring the value back.

## What an independent test found

Each case needed a pump that had not fetched the controller's copy, as after a lost disk.

| Symptom | Change |
| --- | --- |
| With a slow clock, the change lost to the older value, and `--wait` succeeded. | A name that was changed in this boot wins the merge. `--wait` compares the values. |
| Three new names evicted the oldest of the controller's four. | The controller keeps its values, and the state is `refused`. |
| Unsetting seven unrelated names raised the floor above every value. | The floor rises only with a current report. |

The tester proposed a stored list of undelivered changes that always wins. A restored backup would then repeat a change over a later one, so that
list is in RAM.
