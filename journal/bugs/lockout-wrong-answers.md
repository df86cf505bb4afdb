# Wrong lockout answers from old tables and old disks

Each history below is a test in `tests/client/lockout_answer_test.cpp`.

## A table in flight hid a later order

To save a round trip, another pump's first table for a new state counted as contact if it arrived during the question and was at most one
challenge timeout older.

1. Pump 2 signs its table for order 1.
2. It gets order 2, and is cut off.
3. The operator, who has submitted both, asks pump 1. The table arrives, and the answer is "Yes", for order 1.

| History between the signature and the question | Effect of the shortcut |
| --- | --- |
| A later revocation, rotation or move | **Wrong**, if the question means "the latest order". A named device is either in the confirmed state, or the answer is "No". |
| The pump is cut off or dies | None: it and its controllers have confirmed. |
| The pump is rolled back | None: it has confirmed, and its safe start keeps it from serving the thief. A rollback just after a challenge looks the same. |
| A spare or a silent controller reaches the pump | None: it needs the new key for that. |

| Option | Verdict |
| --- | --- |
| Always demand a signature after the question's start | The bound on a signature's time is early by a one-way delay, 3 s across a sleeping mesh, so most answers would take a challenge. |
| Every pump challenges at each order | Twice the floods, and 8 bytes for each pump in each summary, whether anyone asks or not |
| **The shortcut only for a question that names its order** | "Yes" is then a fact about the past, which no later event can undo. The console, the API and a bare `fieldmesh lockout` take the strict rule. |

`lockout_s` in a report is the time of a question that names its order.

## An old database made a controller "already silent"

The report was that a restart forgot who had been silent. That was so only for silent pumps and their controllers. The cause of the rest was worse: any pump
that had run for 65 s, even *after* the order, judged silence from the last contacts in its database. So a thief cuts off a region at the order, the pump is restored from
yesterday's backup, and 65 s later the answer was "All reachable". An empty database did the same, and so did a forward step of the wall clock just before the order.

Silence is a negative claim, so it now comes from RAM. When a pump stores a state, it takes a `ContactSnapshot`: every last contact, and since when it has run on a steady clock.
The file of that snapshot records an observation, so it is true on any disk, and it overrides older contacts in the database. Its loss only withholds the answer.

**The price.** A pump that started less than 65 s before the order, or after it, cannot excuse a controller until the next order.

## A standby's lost disk did the same

Only the controller's own pump had to have run for those 65 s. If only a standby had heard the controller, and then lost its whole disk, the answer was "All reachable".

| Option | Verdict |
| --- | --- |
| Also ask the controller's standbys | It misses the pump that the order itself has moved the controller from. |
| **Every pump that has confirmed must have a snapshot of those 65 s** | The claim is that no pump heard the controller, so it needs each pump. One that starts late now withholds the excuse from the whole farm, until the next order. |
