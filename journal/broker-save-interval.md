# How often Mosquitto saves

**Problem.** Mosquitto 2.0 saves by rewriting its whole state, on the thread that forwards messages. With a million readings queued for an offline
subscriber, each save wrote 749 MB and held a close for 3.4 s, every 30 s. That is 2.2 TB of writes a day.

| Option | Result |
| --- | --- |
| Keep 30 s, and bound the queue | By calculation, 10 MB still writes 29 GB a day and holds two minutes of a full pump. Mosquitto discards the rest in silence. |
| `autosave_on_changes` | Not tried. It cannot express "only while the queues are short". |
| Never save, except at an exit | A crash would lose every subscription made since the last exit, and the bridge would have to repeat months. |
| A timer that saves only while the queues are short | It needs a second service with credentials for `$SYS`. Not built. |
| **Every 30 minutes** | A sixtieth of the writes and the stalls. The slowest command in 40 s took 0.03 s. |

The pump's database is the durable copy, so the broker's saves only bound the repetition after a crash. The bridge had assumed that 90 s was
enough for a message to be saved, and now assumes an hour. So that a crash does not repeat the whole hour, it continues at the retained checkpoint, which
Mosquitto saves together with the queues. That also makes the bridge right with Mosquitto's own default, which is 30 minutes.

**Cost.** A long queue still holds up commands once in 30 minutes. A crash repeats up to 30 minutes of readings, and forgets a subscription that is
newer than the last save. Pruning waits for an hour instead of 90 s.
