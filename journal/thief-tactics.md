# The thief's attacks on a rotation

## Problem

The thief had no tactic for any known way to slow a rotation, and `key_agreement` exempted every
component with an insider.

## Choices

| Question | Options | Chosen |
| --- | --- | --- |
| Airtime | A budget per attack adds up to about 40% of the channel, which is jamming. One shared fifth dilutes each attack. | One fifth, plus bursts without pauses when an order is signed or overheard, where forgeries matter. |
| Ever better keys | A sorted list for an hour needs about 65,000 keys per state. The best of a batch runs out in a few steps. | 128 new candidates a step, and the worst one that still wins. An hour uses under a tenth of the ranks. |
| Forgeries with a token | Knowing the field layout, or changing one byte of a genuine head | Both. The second was written before tokens existed. |
| Swept hellos | Moving the thief, or varying its power | Power, as an attenuation per request that only the thief sets. |

The tactics for orders, keys and fetches were written before the defences. `false_wake` was written
after its author had read the wake frame's format and the header of `WakeWave`, so it was less independent,
and was [written again](false-wake.md).

The thief used to learn its neighbours and the strobe length from its firmware's beacons. Slow beacons
would have left it idle for tens of seconds, so it now has both from the start.

## First results against the wake-up wave (38a2e3a)

The median current beyond three hops in mA, seed 1. The unreported thief attacks 500 nodes for an hour,
and the revoked one 1,000 nodes for 20 minutes.

| Attack | Unreported | Revoked |
| --- | --- | --- |
| None | 0.158 | 0.159 |
| `grind_key` | 0.228 | 0.159 |
| `race_order` | 0.172 | 0.160 |
| `forge_epoch` | 0.166 | 0.160 |
| `false_wake`, `stall_fetch`, `replay`, `impersonate`, `sinkhole`, `forge_ack` or `request_key` | 0.158 to 0.159 | 0.159 to 0.160 |
| All twelve | 0.198 | 0.159 |

Only the three attacks that offer competing keys reach beyond three hops.

Those runs stole the node 40 s before the measured hour, which hid the first key replacements. At 0be75c2,
with the theft at time 0 and the final replacement rule, `grind_key` alone added 0.006 mA to 0.089 mA, and
all twelve attacks added 0.033 mA, against a target of 0.01 mA.

## The cost of an hour of attacks

At 85575bd we ran each attack alone, and all but one. Alone, `grind_key`, `forge_epoch`, `replay_order` and
`race_order` added 0.003 to 0.006 mA each, and the others at most 0.0004 mA. All four offer keys. The limit on
replacements held, at about ten an hour, but each replacement woke every node for a second. We had suspected
the sinkhole's route requests.

| All attacks; 0.089 mA without any | Median beyond three hops, 6 seeds |
| --- | --- |
| A late key takes the slow path | 0.101 to 0.116 mA |
| It travels in announced broadcasts, and nobody asks for a better one | 0.092 to 0.101 mA |
| **Also, a request for a key alone waits for those broadcasts, and keeps neither end awake** | 0.091 to 0.092 mA |

## A defect that the new thief exposed

Its other random draws failed `TrafficRecoversFromForgedPathNoticesAfterTheRevocation`. On 40 seeds of that
scenario, a message sent 5 s or more after the revocation took over 2 s on 1 seed at ea10695, 4 before the
change and 7 after it. A pump kept the command backoff that the thief had caused. Resetting it on a state
change, as controllers do, left 5. In the two of those that were inspected, commands to one controller
stall while its readings flow.
