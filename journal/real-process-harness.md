# Running scenarios on real processes

All figures are single runs of 1,000 always-on processes with unicast wraps, on a 32-core virtual
machine that was also compiling and simulating. The background load differed between runs, so they
show what broke and are not a comparison.

## The host starved the mesh, and the lag figure hid it

The first design ran the nodes at niceness 15, so that the medium's thread would keep time. At a load
average above 400, `split_and_heal` had 193 of 998 routes after the 120 s warm-up and delivered
nothing in the next 60 s. The medium's warnings showed lags of only about 65 ms. There were three
causes:

| Evidence | Cause | Change |
| --- | --- | --- |
| A node had run for 0.5 s and waited 35 s in the run queue | Niceness also yields to every other program | Niceness 5 |
| 9.4 million datagrams dropped at receive buffers on the host; 2,556 reconnections in the logs | Both ends repeated unconfirmed state every 50 ms, so a medium that fell behind got more work | The interval doubles up to 400 ms |
| Nodes saw no reply for 3 s while the lag stayed small | Lag covered due events, but not datagrams waiting in the socket | Both count |

With all three changes, and at a lower load, the same scenario formed in 14.4 s with a lag of at most
384 ms. The changes were not measured separately.

## A truthful history

- **A kill between accepting and answering.** Recording a refusal would make a later delivery look
  forged, and recording a send would demand a delivery that was never promised. The send is recorded
  as unconfirmed, and its delivery decides.
- **A kill between storing and reporting.** The client resumes the inbox at its cursor. The daemon
  rewinds that cursor after a disk is replaced, which would also hide a message lost in a crash, so
  after each restart the client first rereads the last message that it saw.
- **Signals take time.** A process can report after the `fault` event that kills it. What it reports
  is dated just before that event, or a restart with an empty disk could look like a falling epoch.

## Several hosts

A coordinator that sends commands to an agent on each host was not built: it is a remote execution
service, and it has to reconnect after each power loss. The workload and the steps are functions of
the scenario and the seed, so each host computes them itself. The costs are that the drain cannot end
early and that the thief, which needs the medium's recording, cannot attack.

## The Spin model

The first model had a partition flag and a heal step. With two nodes, three attacks and two crashes it
had 2,575,079 states. A partitioned link equals one that is not scheduled, because the key timeout may
expire at any moment, and without the flag there are 967,903. Three nodes with one attack and one
crash take 13.0 million states and 136 s, with two attacks 8.8 million, and four nodes with neither
3.9 million. None has a violation; `spec/check.sh` runs smaller sizes. Three nodes with two attacks and
a crash did not finish in 400 s. The mutation that always keeps the last key was expected to fail on
two nodes, but needs three.

## A rotation at full load took 3.4 s

On 8 cores the medium fell up to 0.5 s behind, which is four reply timeouts, so nodes repeated their
requests and added to its backlog. In a profile of the harness at full load, `sendto` takes 49%, two thirds
of that in the wake-up of the receiving process; no function of the radio model exceeds 1.1%. A
rotation queued one datagram per reception, faster than they could be sent.

`standin_full_load` with a warm-up of 40 s and 25 s of traffic, confined to 8 cores of a host at a load
of 12 to 39 on 32. The versions alternated, and each cell has seeds 201, 202 and 203.

| Version | Longest lag, ms | Last adoption, s | Reading p99, s |
| --- | --- | --- | --- |
| One datagram per reception (1fb92ef) | 522, 439, 289 | 4.91, 2.65, 1.52 | 18.2, 5.4, 1.7 |
| At most one waiting reply per node, encoded when it is sent (e2690b5) | 77, 89, 66 | 0.46, 0.47, 0.39 | 0.21, 0.25, 0.23 |
| Nodes under `SCHED_BATCH` as well (799bd52) | 64, 55, 49 | 0.47, 0.59, 0.31 | 0.25, 0.31, 0.16 |

Coalescing is the whole gain. `SCHED_BATCH` shortens the longest lag by a quarter, and has no visible
effect on the protocol's figures. Shared memory instead of UDP was not built: it would not remove the
wake-ups.

The whole scenario at 7f1ade8, on 8 cores at a load of 13 to 87, for seeds 101, 102 and 103:

| Back end | Last adoption, s | Frames per node | Reading p99, s | Million frames | Thousand collisions |
| --- | --- | --- | --- | --- | --- |
| `sim` | 0.20, 0.22, 0.33 | 1.57, 1.45, 1.55 | 0.091, 0.094, 0.095 | 1.96, 1.85, 1.91 | 83, 74, 77 |
| `cluster run` | 0.40, 0.36, 0.35 | 1.48, 1.44, 1.58 | 0.109, 0.119, 0.100 | 1.93, 1.82, 1.87 | 68, 59, 62 |

On seed 101 the packet counts agree within 0.6%, and real processes send 4% fewer calls. The probable
cause is that their cold start is spread over a longer time and so collides less; that was not isolated.

At af377c6, seeds 301 to 303 took 0.61, 0.64 and 0.49 s against 0.20, 0.21 and 0.20 s in `sim`, with
frame counts within 2.3%. Those runs shared the host and its disk with four other meshes of 1,000 processes.

## Few cores, and a false verdict

Before the coalescing, two shared cores delivered 118 of 1,492 readings of `standin_1000`. Single runs
since then, with the processes confined by `taskset` on the shared host:

| Scenario | Cores | Load | Longest lag | Last adoption | Reading p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `standin_1000` | 2 | 22 to 35 | 0.42 s | 1.95 s | 0.70 s | Passes |
| `standin_full_load` | 2 | 39 to 89 | 0.20 s | 1.09 s | 0.39 s | Passes |
| `standin_full_load` | 2 | 17 to 41 | 0.17 s | 0.94 s | 0.16 s | Passes |
| `standin_1000` | 1 | 22 to 86 | 1.28 s | 4.42 s | 3.0 s | Passes |
| `standin_1000` | 1 | 39 to 89 | 2.46 s | 10.95 s | 230 s | 4,924 violations of `traffic_flows` |

The last run blamed the protocol for the host. A run is now marked inconclusive if the lag exceeded
0.25 s and only checks with a deadline failed. Refusing to start on few cores would have rejected the
four runs that passed. Extending deadlines by the lag would not have helped, because 2.5 s of lag
caused 230 s of delay. An exit status of its own was tried, and removed because the scenario format
defines only 0, 1 and 2.

## A wake wave on 1,000 processes

`standin_1000` took 0.78 to 0.89 s against a target of 0.7 s. A profile of all 8 cores during a rotation
showed the medium's thread at 71% to 97%, while about half of the machine was idle. That thread spent 43%
in `sendto`, mostly on waking the receiver, 36% in the radio model, and 5% on zeroing fresh pages for the tap's
buffer. The nodes spent 9% of their time in `fdatasync`, so the disk was not the cause. The harness also
asked all nodes for their status every 5 s, which coincided with the order.

The variants below alternated on one machine, with a warm-up of 30 or 50 s. One program and seed varied by
about 0.1 s on 8 cores and by a factor of 1.5 on 2, with the load of the machine's host.

| Change | Cores | Last adoption without it, s | With it, s | Kept |
| --- | --- | --- | --- | --- |
| Two threads that send bursts | 8 | 0.58, 0.64, 0.76 | 0.50, 0.56, 0.62 | Yes |
| A reused tap buffer, spread status requests, and one datagram for a batch's listen settings | 8 | 0.49, 0.70, 0.71 | 0.58, 0.64, 0.76 | Yes |
| The same | 2 | 6.7, 3.6, 4.4 | 2.9, 2.6, 1.9 | |
| No poll after a finished request, and no repetition of a full datagram: 15% to 19% fewer datagrams | 2 | 2.8, 1.6 | 2.5, 2.5 | Yes |
| No address randomization | 2 | 2.1, 4.6, 2.0, 3.0 | 1.7, 2.5, 0.9, 2.1 | Only for scenarios |
| The same | 8 | 0.55, 0.46 | 0.51, 0.43 | |
| Nodes at niceness 19 | 8 | 0.60, 0.55 | 0.53, 0.47 | No |
| The same | 2 | 2.5, 2.5 | 3.3, 2.8 | |
| One core without nodes | 8 | 0.51, 0.57, 0.43, 0.44 | 0.65, 0.54, 0.42, 0.44 | No |
| Frames held for 8 ms after a wake-up, with four meshes on the machine | 2 | 5.0, 6.9, 4.0 | 5.0, 5.7, 4.4 | No |

The whole scenario on seeds 811 to 813, alternately. On 2 cores its traffic ended after 75 s.

| Cores | 85575bd | b505c6b |
| --- | --- | --- |
| 8 | 0.60, 0.66, 0.66 s | 0.47, 0.39, 0.50 s |
| 2 | 3.4, 4.2, 2.7 s | 2.6, 2.8, 2.2 s |

At 9439493, where a rotation also renews the routes, seeds 844 to 846 took 0.66, 0.53 and 0.52 s on 8 cores.

Two cores are saturated by the nodes, not by the medium: in one profile, 50,000 wake-ups of 68 µs each.
Their time is spread over the first instructions of many small functions, which points to cold caches and
predictors after each switch of process. Even the 20 wake-ups per node of an undelayed wave would take about
1 s with the medium's share, so 0.7 s needs more cores or several nodes in a process.
