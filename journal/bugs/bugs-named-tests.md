# Bugs found while writing the named fault tests

All figures are single simulator runs with seed 1, in low power. The link layer and the transport
changed between runs, so only figures in one row of a table are directly comparable.

## Catch-up missed the 60 s promise

Found by trying a 1,000-id order, and a partition that had missed 200 revocations, on a strip of 860
nodes and 266 hops. Each hop waited for a hint, a status and an inventory, and then stored everything
before it served anything.

| Design | Case | `gfsk-2m` | `oqpsk-250k` |
| --- | --- | --- | --- |
| Store and forward | 1,000 ids | 169 nodes in 65 s | 57 nodes |
| | 200 epochs | 89 nodes | 67 nodes |
| Notices to all neighbours, partial orders served, one request per burst | 1,000 ids | 743 nodes | 246 nodes |
| Notices on good and route links, chunks streamed, no source that started later | 1,000 ids | node 850 in 21 s | in 48 s |

The guess that pipelining alone would do was wrong. The first notice often came over the longest and
weakest link, which throttled every node behind it. A stalled node then switched to its own followers.

The 200 epochs still took 64 s on `canal.toml` at 250 kbit/s. Stalled nodes generated keys for
intermediate states, and each key started a wave of offers. A key timeout of 6 s during catch-up,
late notices on weak links and switching to a better source went in together, and were not measured
separately. With them:

| Variable | Results on `oqpsk-250k` |
| --- | --- |
| Immediate notices from 12 dB or 10 dB, skipping the source's neighbours | 68.3 s, 55.3 s (chosen) |
| From 12, 11 or 10 dB, without skipping | 59.5 s, 58.7 s, 57.1 s |
| Fetching pauses for 0, 1 or 2 attempts of each notice, without skipping | 59.5 s, 54.7 s, 51.0 s |
| For 1 or 2 attempts, with skipping | 49.6 s (chosen), 54.5 s |

Without the pause, a 30 ms signature check makes the node miss a neighbour's sample window.
Broadcasting chunks was considered and not built: it needs signature checks on unauthenticated frames.

Still open: on a strip of 2,600 nodes (78 km by 300 m, 288 hops), the 1,000-id order takes 23 s on
`gfsk-2m` but reaches only 871 nodes in 65 s on `oqpsk-250k`. That run sent 45,585 requests and 38,377
chunks, which suggests contention among unicast frames. The cause has not been traced.

## Other bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A pump with a full disk committed a controller's staged readings after it had stored that controller's revocation. | `FullPumpDisk` | A state change discards them. |
| Corruption found at run time lowered the state while the node kept its key, and a corrupt id was no longer revoked. A new order could restore the epoch number without that id. | The storage author's report; reading the code | The Bloom filter is never cleared. The node drops its keys until its orders again cover the filter. |
| An insider could wear the order region by alternating two old multi-chunk orders. | The same report | Two speculative writes per state, then a search without writing. Always searching first would end the pipeline for compacting orders. |
| A node that considered a compacting order redundant could fill its log and refuse revocations. | The same report | An order that replaces two others is stored, and a fetch continues past a refused order. |
| A full disk or log gave an honest neighbour the forgery penalty. | Reading the code | Only a bad signature does. |
| A controller evicted acknowledged commands that no client had read. | The same report | A full inbox stops acknowledging. In one shared ring, a single unread message would eventually block the valve, so application messages have their own log. |

`secrecy_control` reports a violation if the only offers for a thief relay an order that the test
forged outside the adversary, which does not know that state. That test now rotates once first.
