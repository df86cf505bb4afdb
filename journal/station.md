# The station's interfaces

A pump's radio queues 8 frames, which is 72 ms of readings, while an export or a backup of one day
takes many seconds. The figures below are single runs of `tests/blackbox/benchmark_station.py` on a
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

An export uses one short query per 1,000 rows, so a stalled client holds no snapshot. A backup needs
one snapshot, and we expected the checkpoint after it to stall the node. With the copy synced every
4 MiB, the node's worst latency was 39 ms in one run and 6 ms in another, so we left it. The live
load came from one controller; 3,333 would dirty more index pages.

## What was slow

| Problem | Before | After |
| --- | --- | --- |
| cpp-httplib compresses with Brotli whenever a client offers it, as browsers do. Compression is now off. | Leaflet (431 kB) in 1.04 to 1.05 s | 2 to 3 ms |
| Hex encoding with fmt, now with libsodium | Export at 132,000 rows/s (220,000 rows) | 417,000 to 456,000 rows/s (9.6 million rows) |
| Pruning 250 rows per request, now 50 | Node latency p99 41 ms, maximum 238 ms; 8,200 rows/s | 25 ms, 107 ms; 5,300 rows/s |

Pruning remains the worst operation. A fifth of the batch size did not give a fifth of the latency,
probably because each deleted row dirties another page of the source index, so that checkpoints are
frequent. An index partitioned by cursor range would localize the deletions, but a query for a silent
controller would then visit every partition; it was not built. At this rate, steady retention needs
1.3 s of each minute.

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
