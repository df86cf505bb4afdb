# Waking the mesh ahead of the key

**Problem.** At ea10695 a rotation among sleeping nodes took 44 ms per hop, and 6.9 ms among listening
ones. Each relay announced its offer for a whole sample interval. One forged order added a 30 ms signature
check to every hop for an hour.

[An earlier entry](key-spreading.md) argued that a wake wave would also pay one interval per hop. That
was wrong: whichever neighbour samples first passes the wave on.

## Designs

A strip of 4,000 nodes, 76 hops, full load, `gfsk-2m`; 6 seeds with 3 rotations each. Seconds; the columns
are means over the rotations, except the worst. Commit 42d10fd has the alternatives, selected by the
environment variables `WAKE` and `EARLY`. They were measured with the 23 ms interval and 316 us window.

| Design | p50 | p99 | Last | Worst last | Charge per node |
| --- | --- | --- | --- | --- | --- |
| ea10695 (3 seeds) | 1.68 | 3.14 | 3.53 | 4.51 | |
| No wave, verify before relaying | 2.31 | 4.32 | 4.41 | 4.74 | 6.4 mC |
| No wave, relay first | 1.60 | 2.93 | 3.01 | 3.14 | 6.2 mC |
| The chosen wave, verify before relaying | 1.59 | 2.94 | 3.15 | 4.76 | 11.5 mC |
| Token frames on the control channel, with carrier sense | 1.06 | 1.75 | 3.40 | 4.53 | 6.4 mC |
| A pure energy tone | 0.43 | 0.69 | 0.73 | 0.82 | 6.7 mC |
| **A tone, and token frames on a second channel** | 0.48 | 0.74 | 0.79 | 0.93 | 6.1 mC |

The wave alone and early relaying alone each gain under a third. Together they gain a factor of 5.6.

**Token frames alone collide.** A sleeping node's sample is short, so a sender must fill a third of the
channel. About 60 senders are within interference range behind the front, and only the shortest links decode.

**A pure tone cannot be defended.** It is the fastest, by 8%, but anyone with a radio wakes the whole farm
for 6 mC per node. A budget does not help. Every node relays every false wave, so all use up their budgets
together, and the thief then forces the slow path everywhere. A hop limit needs content, which energy lacks.

**The combination** uses energy only to wake one hop, and the token to decide whether to repeat. The node
that the tone has woken can wait a millisecond, so the token needs only 9% of a second channel. A false tone
or a replayed token goes no further than its own range.

## Tokens

A token proves that something was signed, not what. It can only meter work.

- **Two per order.** With one, the wake frame would hand the thief the token 60 ms before the genuine head
  arrives. The wake token is the hash of the order's token.
- **Three early relays per token.** A thief that overhears the head forges others at the front. With one
  relay, the forgery would leave a wedge of the field verifying first.
- **The order travels alone.** At ea10695 one frame carried the order and wraps for a state that was only
  previewed. Now only public bytes are relayed unverified, and the key follows 35 ms later. With receivers
  always on this costs 0.11 s over 77 hops (p99 0.63 against 0.52 s) and 0.9 broadcasts per node. It removes
  every wrap for an unverified state, and orders of any size take one path.

A thief with an early copy of the order can still use up its tokens long before the hand-over. That one
order then takes the second row.

## The slowest nodes

| Cause, from traces of the last node | Change | Before: last, worst | After |
| --- | --- | --- | --- |
| About 1 node in 15,000 decoded no token: it was sending its own beacon, or every scan collided | A tone of 6 ms keeps the radio on for 250 ms by itself | 1.20, 3.10 | 0.81, 1.11 |
| The same at 20% loss | The same | 1.49, 2.56 | 0.87, 1.21 |
| A woken node heard offers only from nodes without a session | Ask any neighbour, after 1 reply timeout and not 1.5 (20% loss) | 0.87, 1.21 | 0.82, 0.92 |
| A loss burst stopped the key near its origin. The order ran on, every link queried, and the mesh fell asleep again. | Stay awake until the key; two nodes without one do not query each other | worst 3.51 | worst 1.11 |
| A forged head with the genuine id counted as a relay of the genuine head | Forget the senders of a refused head | 2.46, 5.35 under `race_order` | 0.80, 1.06 |

These changed p99 by less than 0.05 s and were not kept: scans of 2 or 5 frames, broadcasting 2 or 3
intervals after the strobe, and 8 wraps per offer. Halving the head's relay delay (0.82 s) and doubling the
offer's (0.83 s) were worse than 0.77 s.

After a heal of 40,000 nodes, about 4 missed every offer of the winning key and waited for a beacon: 2.4 to
7.2 s over 5 seeds. A node whose key has competitors now asks one neighbour a second later: 2.1 to 2.7 s on
5 other seeds.

## A depot

1,000 nodes in one shed, last adoption. Separating the order from the key first made this far worse.

| Variant | Seconds |
| --- | --- |
| Every node relays the head, because few senders have a session with it, and then asks for the key. The first offer is buried, and hundreds generate a key. | 5, or over 118 in 6 of 8 seeds |
| Three overheard copies suppress the head, and only a random few ask | 11 to over 31 |
| Every node may ask, after 2 to 4 s, and waits 1 to 3 s after a failure (chosen) | 10.8 to 15.1 over 24 seeds |

The median node has the key after 0.4 s. [A later entry](rotation-repair.md) removes the tail.

## Distance to the floor

The wave and both floods each move at about 8 ms per shortest-path hop. The fixed part is about 0.15 s: two
signature checks, the strobe and the pause before the key. A wave cannot be much faster than a quarter of the
sample interval per hop, 6 ms, without more current. The floor for 126 hops is therefore about 0.9 s.

## Large orders

Two mechanisms went: order notices, and the inventory with its long poll. One stateless request with a Bloom
filter replaces both. The largest order on `canal.toml` at 250 kbit/s, 5 seeds, worst:

| Variant | Seconds |
| --- | --- |
| First version | 59.6 |
| Twice the pause between bursts | 59.3 |
| Ask 1 contention time after a gap, not 4 | 54.7 |
| Also 1.5 times the pause, and half the relay delay | 52.8 |
| Also no minimum relay delay (chosen) | 49.6 |

We expected the pace to matter, and it did not. A lost chunk blocks all later ones, so the time is the sum of
relay and repair delays over 263 hops. It is no better than at ea10695. Keeping chunks that arrive after a gap
would help, and was not built.
