# The station's interfaces

A pump's radio queues 8 frames, which is 72 ms of readings, while an export or a backup of one day
takes many seconds. The figures below are single runs of `tests/blackbox/benchmarks/benchmark_station.py` on a
shared machine with a load average of 30 to 100, so small differences mean nothing.

## A separate process

`fieldmesh-station` reads SQLite itself and writes through the local socket. Threads inside
`fieldmeshd` were not built: the libraries alone exceed a controller's memory limit
([daemon.md](daemon.md)), and a crash in an HTTP parser would stop the radio. Peak resident size on
a small mesh is 7.1 MiB for a controller and 13.4 MiB for the station.

Rotation progress compares the state digest in each controller's stored session record with the
pump's. The node serializes no controller list, at the price that progress freezes while the disk is
full. The first version enumerated the revocation log for each request, which at the limits is 8,192
ids times 512 orders; we replaced it with the event log after reading the code, without measuring it.

An export uses one short query per 1,000 rows, so a stalled client holds no snapshot. A backup at first held
one snapshot, and we expected the checkpoint after it to stall the node. With the copy synced every
4 MiB, the node's worst latency was 39 ms in one run and 6 ms in another, so we left it. The live
load came from one controller; 3,333 would dirty more index pages.

## What was slow

| Problem | Before | After |
| --- | --- | --- |
| cpp-httplib compresses with Brotli whenever a client offers it, as browsers do. Compression is now off. | Leaflet (431 kB) in 1.04 to 1.05 s | 2 to 3 ms |
| Hex encoding with fmt, now with libsodium | Export at 132,000 rows/s (220,000 rows) | 417,000 to 456,000 rows/s (9.6 million rows) |
| Pruning 250 rows per request, now 50 | Node latency p99 41 ms, maximum 238 ms; 8,200 rows/s | 25 ms, 107 ms; 5,300 rows/s |

## Pruning and the radio thread

The radio queues 8 frames: 72 ms at 111 readings a second, and about 10 ms in a back-to-back burst. A
fifth of the batch size did not give a fifth of the latency, because each deleted row dirties another
page of the source index, and the node then checkpoints 1,000 scattered pages at once.

We expected smaller checkpoints to fix that. They did not: each still syncs the database file. These
are ranges over three runs of a SQLite script on 2 million rows, on a loaded host.

| Rows per batch | Pages per checkpoint | p99 of a batch | Rows/s, without pauses |
| --- | --- | --- | --- |
| 50 | 1,000 | 26 to 55 ms | 7,300 to 22,300 |
| 16 | 1,000 | 17 to 26 ms | 4,800 to 13,900 |
| 50 | 64 | 20 to 22 ms | 5,300 to 7,400 |
| 16 | 32, 64 or 128 | 14 to 19 ms | 3,300 to 5,200 |

So the pruning process then ran a passive checkpoint after each batch, on its own connection. We
alternated both versions three times against one daemon with 2 million readings and live traffic,
deleting 60,000 each time, on a quieter host. The log stayed below 4.4 MB.

| Checkpoints by | Node latency, p99 | Maximum | Duration |
| --- | --- | --- | --- |
| The node | 17.9 to 19.6 ms | 21.3 to 23.9 ms | 6.2 to 7.1 s |
| The pruning process | 2.4 to 2.9 ms | 7.2 to 10.1 ms | 4.5 to 4.8 s |

The node still syncs its log once per batch, as for any commit, so a slow disk lengthens both.

## MQTT commands

| Choice | Reason |
| --- | --- |
| MQTT 5 only | Version 3.1.1 acknowledges a publication that the access list denies, which would advance the cursor past lost readings. It also clears the retain flag for existing subscribers. |
| A clean session | A persistent one would deliver an open that the broker had queued for hours. |
| The command's id is stored before the node sees it | A crash in between yields `outcome_unknown` instead of a second open. Storing the id in the node's own transaction would close that window, but needs a change to the pump's store. |
| Its own token | An anonymous broker must not be a way around the HTTP token, and subscribers can read commands. |

## A real full disk

On a 64 MiB tmpfs filled to below the reserve, acknowledgements stopped, the alarm rose, the station
restarted, a valve close arrived, a backup to that disk was refused, and `prune` resumed
acknowledgements with no reading lost. The automated test uses `RLIMIT_FSIZE`, which needs no mount.

## One checkpointer, and backups in steps

The checkpoint from the pruning process was a mistake. SQLite 3.40.1 can lose committed pages if one connection
checkpoints while another resets the log, and a pause of 0.5 s reproduced it. A second connection inside the node
has the same race, so the node's only connection checkpoints again. Pruning fell from 13,000 to 6,900 readings
a second, and the node's p99 latency meanwhile rose from 3 to 24 ms (load average 60).

| Backup of 9.6 million readings | Time | Notes |
| --- | --- | --- |
| SQLite's page copy in one transaction | 9 s | Copies damage, and the log grows for as long as the target is slow |
| Rows in steps of 32,768, then `integrity_check` | Stopped at 90 s | Compares each index with its table, although the copy has just built it |
| The same, then `quick_check` from the medium and a row count | 117 s, at load average 60 | Chosen |

The check read the medium page by page, out of order. With the same SQL on 3.2 million readings, at load
average 100, it took 12.9 s, and 3.1 s including a sequential read beforehand, which it now does. That cannot
help a database larger than the memory. The copy took 20 s: it decodes every row, and syncs each step.

Another program's read transaction cannot be evicted safely. Refusing readings at a small log would start the
outboxes' ten hours early, so the limit is 8 GiB or half of the free space, with an alarm from 64 MiB.

## The broker

Mosquitto acknowledges a message before it writes it, so a larger queue alone still lost readings to a broker
crash. Saving after each message rewrites its whole database. Instead the bridge's saved cursor trails by
90 s, and a new connection starts there. A queued reading takes 1.2 kB of the broker's memory (100,000 in 121 MB).
