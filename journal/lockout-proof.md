# A final lockout answer needs proof

An independent test found eight ways to a false "Yes" or "All reachable" in 0.4.0. They had two causes.

1. Silence was inferred at the question, from wall times of several pumps and from the *absence* of a record.
2. "Every device is counted" rested on lists of 16 missing ids being complete, which nothing checked.

`RandomLockoutHeavyTest` knows the truth. On ff148ba6, 28 of its first 100 seeds fail: 16 call a pump in contact silent, 11 a controller that was heard, and 1 omits a device.

## Who is counted

| Option | Verdict |
| --- | --- |
| Count every missing id, with the naming pump as its reporter | An honest pump that passes on an invented id becomes its reporter, so a stolen pump could block "Yes" for good. |
| All missing ids as an attachment | Under congestion every pump finds others unreachable, so each would attach a different set of up to 40,000 ids. Repair traffic would grow with the congestion. |
| A hash of the boots whose tables a pump relies on | It needs no extra round, but says nothing about a dead pump whose last table only some pumps hold. |
| **A hash of all known unrevoked ids, 4 bytes in each summary** | Equal hashes are the proof, and the missing ids only make them equal. Pages of 16 are fetched by challenges, only while a question would otherwise be final. |

The price: a pump with an empty disk that must learn N missing devices needs N / 16 challenges, and after `replace` of a pump that invented ids, every pump needs the new site list.

## Who was silent

| Option | Verdict |
| --- | --- |
| A flag for each controller in the table | It flips one order after a move, for 3,333 entries, so that rotation would wait for an attachment. |
| Each pump judges by its own time of the order | A pump that gets the order at a heal excuses what the thief cut off. |
| Each pump adopts the earliest time that it hears of | That was 0.4.0. The time ratchets down, and a clock step looks like age. |
| **Each pump publishes what it saw at its own order, and the order's monotonic age** | The asked pump bounds each pump's lag behind the first, and demands that much more silence. It saves the bounds, which no clock can change. |

The table keeps its wall times as labels. A time is replaced only if the monotonic clock contradicts it, so a rotation still fits one frame.

**What cannot be proven.** A pump that is partitioned from the rest cannot tell a dead pump from one that has had the order for minutes. So "the first pump" is the first among
those that have confirmed. An order that crosses a heal arrives before their summaries, so an answer that excuses a pump or a region waits two challenge timeouts. A few flat
batteries (up to 2%) do not wait: a heal that returns so few cannot be told from them.

## Wrong guesses

- A wait for witnesses first simply reset the listening time. A restarted pump waits up to 6 s, so an order 72 s after a start excused nobody in 1 of 7 runs on real processes. A discarded segment now counts as a contact.
- The bound on a summary's age was taken as exact. It may be early by a challenge timeout (6.7 s in 1 of 6 real runs), and was by 63 s in one of 1,100 seeds. A pump now challenges once more after an order, but only if an exact bound would excuse a further device.
- Two of 10,400 further seeds gave no final answer after a heal. A pump that had restarted in a partition had backed off its challenges of an absent pump for minutes, and took a summary without a bound as proof that any id could be arbitrarily old. It now challenges a pump that returns, and waits for a bound.
- One more seed excused a controller that had been isolated for 570 s, and reached a stolen standby 1.6 s after that was cut off. No honest pump can tell that from a flat battery, so the oracle exempts exactly this case. The alternative is to excuse nobody at the theft of a pump.

## Costs

| | 0.4.0 | Now |
| --- | --- | --- |
| `standin_1000`, time to "Yes", seeds 1 to 5 | 1.02, 1.00, 1.04, 1.00, 1.00 s | 1.00, 1.06, 1.04, 1.02, 0.96 s |
| A rotation's summary without table changes | 159 bytes | 162 bytes |
| "All reachable" with a silent pump, or over 2% of the controllers silent | At once | Two challenge timeouts after the order, at least 14 s |
| A flat battery at the theft of a running pump | Excused after 65 s of silence | After 5 minutes |
| `lockout ID` after a restart and a later order | Excused by the later order | Excuses no silent device. The question without ids does. |
