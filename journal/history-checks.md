# Checking the promises from a history

## Problem

The safety promises have exact rules. "Traffic keeps flowing" and "adopts within 60 s" hold only for
connected honest nodes, and a random scenario changes who those are dozens of times. A checker that
looks only at the end state misses a stall that recovers in the drain. One that ignores faults
raises false alarms on every seed.

## Decision

The checker replays the events into phases of constant topology, each with a component label per
node. A node's adoption timer runs while its component holds the order. A message's deadline starts
at 30 s and only named causes extend it. The limits were fixed before the protocol first ran: 30 s is
half of the rotation promise, so traffic that waits for a slow rotation fails, and 120 s is the
target for clearing the backlog of a pump outage.

The deadline mattered at once. On an early protocol version, `split_and_heal` delivered and
acknowledged all 7,916 readings and 437 commands, so an end-state check would have passed.
`traffic_flows` reported 116 messages that were late by its rules, the worst at 290 s.

## Wrong guesses

- `adoption_s` first ignored key changes later than 60 s after the event. In `split_and_heal` an
  unrevoked insider keeps releasing better-ranked keys for the same state, and the figure came out as
  60.7 s: it measured the cut-off. It now runs to the key that is finally agreed before the next heal,
  and `first_adoption_s` shows separately when the revoked node was locked out.
- Send order was first checked without exception. A sender that is snapshotted with unsent
  messages, restarted empty and then restored sends old messages after newer ones, and neither end
  can know. That one sequence is exempt.
- `key_withheld` first failed on any key of a state that revokes its holder. Random seed 27 showed a
  thief that generated such keys for itself, which no other node adopted. The check was narrowed to
  the keys that an honest node adopts. That hid a bug: the thief ran the plain core, which generated
  keys after it had learned of its own revocation. The core is fixed and the first rule is restored.

## Cost

Events are 32-byte records, and sets of revoked ids are interned. One run each of a synthetic history
with one revocation, on one core of a shared machine:

| Nodes | Events | Field and links | Drain test | Checks, report and files | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 805,328 | 0.7 s | 0.08 s | 1.0 s | 79 MiB |
| 100,000 | 3,526,096 | 2.2 s | 0.36 s | 6.0 s | 260 MiB |

Peak RSS was read before the files were written.

## The map in report.html

Mean frame time over 60 slider steps with 40,000 nodes, in headless Chromium without a GPU on a loaded
machine, three alternating runs each:

| Drawing | Frame time |
| --- | --- |
| One `fillRect` per node, grouped by colour, on whole pixels | 72, 60, 62 ms |
| Pixels written to one `ImageData` | 22, 24, 22 ms |

We had expected grouping by colour to be enough.
