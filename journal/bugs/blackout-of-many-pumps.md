# After a blackout of more than 32 pumps, the routes kept the mesh busy (partly open)

**Found by** the [check of the frame rate](../recovery-checks.md), in the simulator.

**How it showed.** `blackout_48_pumps`: 2,400 nodes at 250 kbit/s, all 48 pumps off for 80 s during a rotation. The targets are 120 s, 120 s and 1.5.

| Seed | Late messages | Lockout, s after the return | Frame rate after 5 minutes, relative to the undisturbed one |
| --- | --- | --- | --- |
| 1 | 22 | None in 317 | 10.5 |
| 2 | 40 | 218 | 11.7 |
| 3 | 1 | 166 | 9.4 |

Nothing was lost, and no route had a cycle. Seed 3 ran on a later commit, and seed 2 with a trace that also polled the pumps.

**Cause,** from a trace of 800 nodes and 40 pumps, which takes 90 s to simulate.

1. Stale routes outlive the pumps. After 70 s a node still has 15, because each lost one widens its scope to the next dead pump. The rate is 55 frames a second and node, against 5.
2. With 13 routes a node searches for its owner and standbys. One origin for each pump is enough to put that search into the whole mesh, where it lasts for over two hours.
3. When the pumps return, every node takes every searched route. The tables go from 18 routes to 32, and their changes compete with the backlog and the summaries.
4. The rate has fallen to 19 when the demand for those routes ends, 3 minutes after the return. It then rises to 46 and falls slowly. What sustains that second wave was not traced.

**First attempts.** One seed each. The rate is in the last 20 s, 5 minutes after the return. None was kept.

| Change | Rate | Verdict |
| --- | --- | --- |
| None | 31 | |
| A search for a lost route reaches 2 hops beyond its lowest cost | 8 | No second wave. But a pump behind a long detour, as on a cut ring, would stay hidden. |
| Twice that radius | 11 | A smaller second wave, and the same drawback |
| The first, only while the node has a withdrawn route | 17 | Stale routes hide the withdrawal from some origins, and their searches spread. |
| Or while it has no route to its owner or a standby ([patch](../search-radius.patch)) | | No better on 320 nodes: 3.7 times the undisturbed rate, against 3.6, and 4.2 without a change |
| A node that has had the route ignores later copies of that search ([patch](../search-copies.patch)) | 23 | The second wave is unchanged: 46. So copies of old searches were a wrong guess, or not its only cause. |
| Summary links 2.5 times as fast, on 2,400 nodes | | The summaries spread no sooner. They wait for the channel, not for their links. |

None of them changed the 55 frames of the outage, or brought the lockout answer within 120 s.

**Fix.** Two changes, of which neither suffices alone:

- A lost route keeps its slot in the scope for 2 minutes, so no stale route is promoted just ahead of its own withdrawal.
- A search for a lost route reaches 2 hops beyond its last rank. It reaches the whole mesh after 30 s, or after 10 minutes while the route or a newly lost neighbour in the table is withdrawn.

A single search of the whole mesh undoes the gain, because it lasts for hours and cannot be recalled. So the narrow radius must be the default, and not wait for a withdrawal, which comes 10 to 30 s after the loss.

| 800 nodes, 40 pumps; one seed | Routes 70 s into the outage; after the return | Lockout, s after the return |
| --- | --- | --- |
| Neither | 15.9; 31.9 | 194 |
| The held slots | 12.9; 31.9 | 175 |
| Also the narrow radius, but only after a withdrawal | 12.2; 31.9 | 175 |
| The narrow radius alone | 15.7; 31.9 | 183 |
| **Both** | 5.8; 22.1 | 113 |

| `blackout_48_pumps`, seeds 1 to 6 | Before (seeds 1 to 3) | After | Target |
| --- | --- | --- | --- |
| Late messages | 1 to 40 | 0 | 0 |
| Backlog cleared, s | | 70 to 93 | 120 |
| Frame rate after 5 minutes | 9.4 to 11.7 | 0.95 to 1.07 | 1.5 |
| Lockout at the last pump, s after the return | 166 to over 317 | **130**, 112, **124**, **136**, 114, **122** | 120 |

**Cost.** A pump behind a detour of more than 2 further hops and 13 nearer pumps is found after 30 s instead of 4, and later if other pumps have just failed. A failed landmark is replaced after 2 minutes; the second stands in meanwhile.

**Open.** The lockout misses its 120 s on four of six seeds, at 1 or 2 of the 48 pumps. After the return, the summaries and the backlog take 5 packets a second at each node for a minute.
Where 36 pumps are within five hops of each other, the narrow searches overlap and still fill the tables: the rate was 1.5 to 2.3 times the undisturbed one, against 4.2 before. Since the [false beacon searches](false-beacon-searches.md) ended, 2 of 11 seeds exceed the bound.

**Tests.** `RouteScopeTest.SearchForALostRouteStaysNearItWhileOtherPumpsFail` and `FarRouteTakesTheSlotOfAFailedPumpOnlyAfterTheWithdrawals`. The expected failure `test_frame_rate_returns_after_a_blackout_of_many_pumps` has the 36 close pumps.
With 8 pumps, `MeshRecoversFromABlackoutDuringARotation` meets all three targets.
