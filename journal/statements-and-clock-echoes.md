# One short statement from each pump

## Problem

In `district_100000` at d79490c0 (seed 7101) the last lockout answer took 88.6 s. The last confirmation came after 22 s, and the last result took 38 s for 283 hops. From then on the pumps waited for
second rounds, whose challenges timed out. On `oqpsk-250k`, 128 pumps and a strip of 48 gave no answer at all.

One frame from each of 64 pumps to all others is 108,000 hops. So the floor is one round of half a frame, and the question was why there were more.

| Cause of a further round | Evidence |
| --- | --- |
| An echo named one challenge, in 8 bytes | A question at every pump made each record 4 to 7 frames |
| The boot echo needed the same set of boots at both ends | One late first summary made it useless, and explicit challenges followed |
| A bound that congestion had made inexact was challenged | The challenges were the congestion |
| A census hash from before the last table | 58 of 63 were stale in a third of the district |
| Every changed table was published within 16 s | A summary from each pump about every 20 s |
| A result with many changed guests needed a new attachment | From reading; `ResultConfirmsControllersWithoutItsNewAttachment` shows it |

## Options

Only the bold rows were built.

| Freshness | Verdict |
| --- | --- |
| A signature over the digest is later than the order | True, but the asked pump does not know how old the order is. After a heal it would accept a dead pump's result of any age. |
| One hash of every pump's current nonce | Each question changes the set, so staggered questions never converge. |
| A common clock, and one bound for all pumps | Constant size, but the slowest sample sets it, and a stolen pump can move it. |
| A 2-byte fingerprint of each clock id instead of a group's hash | No group can be spoiled, but a replay succeeds once in 65,536 recorded boots. |
| **An echo is a bound of the other's clock, and the signer tracks what it has proved** | Later records inherit it, so concurrent questions need no echo. The signer refines it, so nobody asks for that. |

| Size | Verdict |
| --- | --- |
| Half-aggregation of the signatures | About 4.5 results in a frame. An aggregate cannot be split, and each link carries another subset. |
| One signature of all pumps, merged along a tree | It needs a fixed set of signers and stored nonces, and each pump's evidence differs. |
| A digest of 8 or 12 bytes | The holder of a stolen duty key could search for two states with one prefix. |
| **A statement omits the fields of the last summary, and a frame has the digest once** | About 80 bytes instead of 162, so two in a frame. Three would need 69, and the signature is 64. |

For the census, hashing the site list too would have spread a mistyped id to every pump. A second hash only *adds* the listed ids, and matches at a pump that has heard them all.

## Gains

Seconds to the last answer, seed 1, one run each. The rows add up. The overlay and the confirmations changed between the rows, so the differences are not this design's alone.

| Change | Strip: 48 pumps, 30 restart | 128 pumps, 384 nodes |
| --- | --- | --- |
| d79490c0 | None in 60 | None in 158 |
| Clock echoes, yielding tables, second census hash; only summaries | 18 | 132 |
| No challenge for an inexact bound | 49 | 143 |
| Statements | None in 60 | None in 158 |
| A spoiled group is sent again; no refinement during a backlog; a longer hold after restarts | None in 60 | 58 |
| A result has the worst 12 echoes; summaries repeat a statement's echoes; the last 3 missing bounds are asked for | 26 | |
| No refinement during a round; the listed table from the start | 18 to 45, mean 30 (8 seeds) | |
| Two new clocks hold a record, instead of 13 | 15 to 38, mean 25 (8 seeds) | 53 and 73 (2 seeds) |

| Other fields | Result |
| --- | --- |
| `district_100000`, seed 7101, at about a965ad38 | 10.6 s, in one round. The results were signed within 6 s of the order. The cold start took about 6 records from each pump, and ended 150 s after the boot. |
| 2,400 nodes and 48 pumps at 250 kbit/s and 10% loss; all pumps fail 1 s after an order, for 10 s | The last answer 97 s after their return on seed 1, and with the last row above 88 and 74 s on seeds 2 and 3. After 5 minutes, 860 to 920 transmit requests a second, against 1,000 to 1,130 before the fault. |
| 2,800 nodes and 64 pumps; one dies 1 s after an order | About 2.5 statements from each pump while the questions wait, and then only the statuses |

`RandomLockoutHeavyTest`, unchanged, passes 3,600 further seeds on the final design.

## What failed

- Statements first made both fields worse. A restarted pump took its own old statement for a clock that was ahead, and drew a new clock id, which is a roll call.
- A restarted pump gets the others' old summaries first. Its group then had old clock ids, and matched nowhere. A later single echo did not repair it.
- A pump that was still named from an old roll call answered again, although its answer was on its way. Now only a flag forces an echo.
- Trusting the best sample of a clock for its whole boot gave [a false answer after a suspend](bugs/suspended-pump-accepts-old-record.md).

## Costs, and what remains

- With over 16 pumps, a changed table can wait N x 2 s, and a status until the heartbeat. The silence that excuses a controller after a pump's theft grows by as much. A large table could wait that long before, with no such allowance.
- The first summaries need 70 s to cross the district, so the first echoes are stale and a refinement follows.
- With 128 pumps at 250 kbit/s, one round is 30 s of the whole channel.
- A question that names no device still needs a challenge, which was not measured in the district.
- Up to 2% of the controllers are still excused without waiting for a heal. A wait would cost every farm with a flat battery 14 to 120 s, and a heal of so few is not detected afterwards either. That needs an order that carries its age.
