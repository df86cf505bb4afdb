# One congestion control

[A later entry](end-to-end-recovery.md) changes the smallest window, the bursts and the pacing.

## Problem and rooflines

Four realistic cases collapsed at `ea10695`. A full frame with its acknowledgement takes 1.2 ms on
`gfsk-2m`, and the strobe of a burst of four about 0.9 ms more.

| Case | Calculated limit | Cause of the collapse |
| --- | --- | --- |
| `lossy_chain_full_load`, 111 readings a second | A relay passes 350 a second; 280 with 20% loss | A flow got 8 queue entries, but a loss burst brings 22 packets. The chain moved only while all its links worked, and carried about 67 a second. |
| `command_burst`, 333 commands a second | Below the pump's airtime | Their commits took 1.7 s per second. |
| `long_pump_outage`, 66,600 readings | 700 a second without receipts; 150 s needs 555 | Windows of 8 to 32 put 27,000 packets or more into the mesh, so retries followed. Reverse paths had expired, and statuses queued behind readings. |
| The same with an empty disk | About 30 s more, for 3,333 handshakes | The pump could not ask a controller for a session. |
| `single_crossing_5000` | 15,000 handshake packets take the chain 40 s or more | They were still under way when the readings began, and 4,000 were sent twice. |

## Changes one at a time

Two or three seeds each unless stated. Other layers changed between the rows, so compare only within one.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A queue of 48; of 96 packets (chain, reading p99) | 263 s | 4.4; 2.1 s | Yes |
| 144 instead of 88 (24 runs: those with late readings, worst p99) | 3, 13.7 s | 0, 7.2 s | Yes |
| A refusal backoff of half the time already waited (chain) | 2.1 s | 40 s | No |
| Commands share commits (burst: reading, command p99) | 40, 26 s | 1.6, 1.8 s | Yes |
| A delay-based window of at least 8; 4; 1 (outage: backlog) | 207 s | 175; 167; 168 s | 1, for a command p99 of 5 s against 43 and 21 s |
| A fixed minimum of 1; the client's own rate (chain, worst p99) | | 60; 17 s | The second |
| Bursts of 8 frames (outage) | about 180 s | 178 s | No |
| Later undiscardable retries of handshakes (first 40 s of the crossing, median) | 31 s | 10 s | Yes |
| Idle hellos are discardable (the same, worst of 4) | 21 s | 6.6 s | Yes |
| Idle sessions defer their request (the same, median of 8) | 10.8 s | 9.5 and 1.7 s in two builds | Yes, but not proven |
| Replies that a command waits for go first (empty disk, command p99) | 27 s | 14 s | Yes; one seed |
| No relay stays awake (synchronized, p99 current) | 0.99 mA | 0.53 mA | No: the chain took 18 s |
| Synchronized readings are spread (the same, against `ea10695`) | 1.3 to 1.6 mA | 0.39 mA | Yes. Their p99 latency rises from 6 to 20 s. |
| No round trip is measured from a replayed command (40 runs: a command over 2 s) | 8 | 0, with a first version of the rule | Yes |

Lasting reverse paths, expedited statuses and solicitations were measured only together: the command
p99 of the outage fell from 98 to 11 s. With 100 ms added to each `fsync`, `fieldmeshd` accepted 660
commands a second and reached a new epoch in 0.8 s (one run).

## Each mechanism switched off

Factorial runs as in [forwarding](forwarding.md#method-for-the-rest), on the 72 `oqpsk-250k` seeds of
12,000 that came nearest to a deadline. The effect is on the logarithm of the worst ratio of latency to
deadline, with a standard error of 0.015 to 0.026.

| Mechanism | Effect of having it | Decision |
| --- | --- | --- |
| Congested flows drop discardable packets | -0.14 | Kept |
| Packets join a partial burst | -0.06 | Kept |
| A backlog counts for 10 s after a congestion | -0.06 | Kept |
| No search on a congested channel | -0.06 | Kept, except at a pump |
| Delayed flows are refused | +0.06 | Not added |
| One own packet while delayed; detours refused in a backlog | +0.01; -0.01 | Deleted |
| Flows take turns; flow 0 after 3 s | +0.02; -0.01 | Kept without a gain here: expedited packets need the first, and deadlocks the second |
| Wide alternates; detours | +0.05; +0.06 | Only without a backlog |

**The wrong guess** was that detours needed no congestion rule, because these seeds showed no effect.
They made the recovery from an outage 11% longer. On the chain, 29 of 104 runs had late readings with
detours, and 3 of 88 without. Deleting them raised the steady reading p99 from 0.84 to 1.09 s and the
p99 current from 0.33 to 0.38 mA, so they stay. A failed detour no longer makes a link suspect sooner,
but that alone changed little: 3 of 24 runs failed, against 3 of 16.

## Overload beside another pump

[The pacer](shared-overload.md) inferred a pump's demand from its controller count. The options ran on
the 40 hardest such seeds.

| Option | Ratio to the deadline | Median reading latency |
| --- | --- | --- |
| The pacer | 0.33 | 62 s |
| None; with larger queues | 0.45; 0.41 | 21; 24 s |
| A controller of an overloaded pump pauses while it sees queueing | 8% less than none | Unchanged |
| The pump paces all its controllers by its measured demand (kept) | 0.36 | 70 s |

Controllers beside their pump see no queueing, and take the airtime that the others leave. The kept
rule cannot tell whether the other pump needs the air.

## Result

Fresh seeds 801 to 810 at about `49b2a67`, median / worst, with no violation. The outages have 8 and 7 runs.

| Case | Readings | Command p99 |
| --- | --- | --- |
| `lossy_chain_full_load` | p99 4.9 / 7.1 s | 2.5 / 4.3 s |
| `command_burst` | p99 1.6 / 2.5 s | 4.5 / 7.6 s |
| `single_crossing_5000` | p99 2.7 / **10.9 s** | **16 / 21 s** |
| `long_pump_outage` | Backlog **190 / 209 s** | 7.8 / 9.9 s |
| The same with an empty disk | Backlog **248 / 268 s** | **16 / 19 s** |

The bold figures miss their targets. The pump receives 460 to 600 readings a second during the recovery.
The prototype on the earlier link layer held 590 and took 165 s; the difference was not traced.

**The random campaign is worse.** 4 of 2,000 fresh seeds have late messages, and 13 of the 72 hardest,
against 2 to 4 before. Other layers changed meanwhile, and the cause was not found. On failing seeds,
earlier undiscardable retries, a congestion threshold of 8 packets, undiscardable first hellos and
undeferred requests each changed nothing.
