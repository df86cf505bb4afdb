# Power loss on separate machines

`scenarios/host_power_loss.toml`: 600 processes in low power on four machines, with the medium on a
fifth, 100 readings a second and ten revocations. In each run three machines lost power and their
unsynced writes, each with 150 nodes; two of them held the pumps.

| Commit | Power lost at | Readings and commands acknowledged | Result |
| --- | --- | --- | --- |
| `42ff8ce` | 25.7, 59.7 and 61.7 s: among the orders, once 0.2 s into a rotation | 8,249 and 322: all | See below |
| `de87254` | 29.4, 63.5 and 65.4 s: 2 to 4 s after an order | 8,250 and 318: all | Every promise held |
| `de87254` | 29.1, 63.3 and 65.3 s | 8,247 and 319: all | Every promise held |
| `cf1365d` | 20.1, 24.5 and 61.5 s: 0.1, 0.0 and 0.5 s after an order | 8,619 and 334: all | Every promise held |
| `70daacf` | 20.1 and 24.6 s, each 0.1 s after an order; 62.3 and 63.2 s | 8,603 and 346: all | Every promise held |
| `48693de` | 20.1 and 24.6 s, each 0.1 s after an order; 66.0 and 66.7 s | 6,233 and 254: all | Every promise held |
| `e32aa19` | 29.5, 30.8, 72.2 and 72.7 s: timed late, between rotations | 6,643 and 267: all | Every promise held |

The first merge reported `orders_authentic` 40 times, because one machine's clock was 37 ms behind and
its nodes seemed to learn an order before it was signed. With that skew corrected the same records pass.
The runs of `de87254` were meant to cut power inside a rotation too, and were timed a few seconds late.
From `70daacf` on, all four machines lost power.

## Failover and the new storage, at 4,000 nodes

**Question.** SIGKILL keeps unsynced writes, and the simulator's power loss uses neither files nor SQLite. Do a standby's copies, the owner's catch-up and the range
reconciliation keep every promise when a whole machine loses its unsynced writes during a rotation? The run is `scenarios/host_power_loss_4000.toml`, on four machines of 8 cores and a fifth for the medium.

| Run | Power mode | The medium's lag | Result |
| --- | --- | --- | --- |
| 1 | Low | 20 to 890 ms, from the cold start on | Inconclusive. 88 of 31,961 readings arrived, and hardly any before the first cut. |
| 2 | Always on | 20 to 70 ms | All 31,822 readings and 959 commands were stored once, in order, and acknowledged. 3,581 readings went through a standby. |

Both ran `e30cac23`. Each had five cuts within a second of an order: one machine was off for 166 s and lost power again 13 s after it had returned, and the three others were off for about 20 s each.

In low power, the medium's one core cannot compute the strobes of 4,000 nodes in real time. Each transmission then waits for the lag, which leaves the relays beside a pump a few frames a second, and the retries keep the
medium behind. The simulator delivers everything on the same field. So the storage is tested at this size, and sampled listening is not.

Run 2 reported `acknowledged_stored` for 4 messages, which its clients read 2.5 to 5.2 s after the acknowledgement. All were within 10 s of a machine's restart, while `cluster host` was still starting its 1,000 processes
and ran no client. It now runs its event loop between the starts.
