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

## Open: two cores

Confined to two cores that other programs were also using, and with a warm-up of 50 s instead of
120 s, the 1,000-node stand-in formed in 43 s and every node adopted the key in 14.3 s, but only 118
of 1,492 readings were delivered. The medium lagged by up to 858 ms. The cause is not yet known.
