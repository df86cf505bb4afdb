# Beacon searches started without any interference

**Found by** the `frame_rate` check, in random scenarios 24000034 and 31000223 among others.

**How it showed.** Minutes after the last fault, a few nodes still sent about 2,500 broadcast strobes a minute on channel 8. That is one [beacon search](../second-control-channel.md#sensing-bursts-and-searching-with-beacons) on `gfsk-2m`.
The budget bounded them, but they used up the searches that real interference needs.

**Cause.** A trace of the unicasts before each search showed three kinds of failure that counted as a failing channel 0.

- The count of one loss burst remained after its end, so the next burst completed the 3 s at once, even 10 s later.
- A link of 6 to 8 dB fails for seconds by itself.
- The probes of a lost link fail for as long as its neighbour is dead.

**Fix.** The count expires 1 s after an answer that no other unicast follows. Links below 10 dB and lost links do not count.

The table has the searches that failures requested, in 6 radio seeds of 24000034 and 3 of 24000037. The rule for lost links came later, and so did the limit of 10 dB.

| Change | 24000034 | 24000037 |
| --- | --- | --- |
| None | 231 | 30 |
| Links below 7 dB do not count | 163 | 25 |
| Also the expiry | 90 | 4 |

**Failed attempts.** With a limit of 7 dB, links of 8 dB still started a search every few minutes among 100 nodes. With 13 dB, the line's reading p99 rose by a third.
If every answer restarted the 3 s, 19 searches of 26 remained in one run, and the reading p99 under weak interference rose by a quarter.

**Cost.** 8 bytes of RAM. Under 7 dB on a line of 100 hops, the last adoption of three seeds took 10.5, 11.5 and 12.6 s instead of 8.1, 11.3 and 7.9 s.
The reading p99 of three radio seeds of 5302319 was 55, 61 and 55 s instead of 51, 49 and 51 s.

**Tests.** `MeshLeavesTheAlternateChannelAfterTheInterferenceEnds`, `SeparateLossBurstsDoNotMakeTheControlChannelFail`, `LinkWithAPoorSignalDoesNotMakeTheControlChannelFail` and `LostLinkDoesNotMakeTheControlChannelFail`.

## What remains

Of seven scenarios that violated `frame_rate` in a campaign, four pass now: 31000223, 31007790, 31008638 and 31013694. The others have unicast searches of 590 ms, each about 2,000 strobes on `gfsk-2m`.

| Scenario | Frames a second, and undisturbed | Cause |
| --- | --- | --- |
| 31000228, 31000850 | 396 and 3; 810 and 266 | Links stay blocked. For 24 hours after a state change, a node probes a lost bridge every 4 s. Each probe has 6 attempts, and one attempt in 16 s is a search. |
| 31011296 | 172 and 22 | Traffic crosses links of 7 dB. Once such a link has answered on channel 8, every fourth failure starts a search. |

Before the fix, these three sent 519, 569 and 130 frames a second, so two are worse. No further fix was tried. Rarer probes or searches would delay the adoption after a heal, above all under weak interference, so they need a campaign.
The expected failure is `test_probes_of_a_lost_link_keep_the_frame_rate`.

Three scenarios of the black-box sample keep every older promise, but send 1.6 to 3.2 times the undisturbed rate: 11320, and 3 and 8 with `--moves`. They were not traced. Their expected failure is `test_random_scenario_also_regains_its_frame_rate`.
