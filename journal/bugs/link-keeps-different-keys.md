# Insiders could leave a link with two keys

**Found by** the design review of [competing keys](../competing-keys.md). Two insiders that each let 12 keys settle made an honest relay pass on
24, and its neighbours took only 12. They kept different keys until the next order.

**Cause.** The quota was final, and a node cannot tell a relay from an insider.

**Fix.** Beyond the quota, each further key must last twice as long as the one before. A key that stays is therefore always adopted in the
end, and an insider gets one more replacement for each doubling of its time.

**What cannot be fixed here.** An insider that is not reported yet can offer a better key at any time, and so move the "final key" past the 60 s.
No rule can refuse that key and still give a healed mesh one key:

1. Hand the same order to two honest nodes, A and B, while they are apart. Each must have a key within 60 s.
2. The thief reads the order, so neither can derive the key from it. Each draws its own.
3. They meet an hour later. For the mesh to have one key, one of them, say A, must then replace its own.
4. Now let B be an insider that runs the same program with the same random bytes. A receives the same frames, and replaces its key.

Waiting is no safer default here, because nothing unsafe happens. Each node has a key of the new epoch within the 60 s, its epoch never changes, no
revoked node learns either key, and a link uses both. Refusing the late key would only cut the healed partitions off from each other.

| Considered | Why it does not help |
| --- | --- |
| Keys signed by the device that drew them | B signs with its own valid key. That was an earlier, wrong guess. |
| The older key, or that of the larger group, wins | No node can verify an age or a size, so B claims the best. |
| Partitions keep their keys after a heal | A beacon is authenticated by one key, so the two parts would never use each other's beacons, and the mesh would not have one key. |
| The authority puts the key in the order, encrypted for all unrevoked devices | That removes the draw, but needs broadcast encryption, whose secrets the installed identities lack, or 40,000 wraps in each order. |

**Cost.** An insider can cause about 14 more replacements at each neighbour in the first day of a state.

**Test.** `HonestLinkAgreesAlthoughInsidersHaveUsedUpItsQuota`. The late key is the expected failure
`test_insider_cannot_replace_the_key_after_the_deadline`.

**Resolved** by the [final key](../final-key.md), which is the table's last row with wraps for a few pumps only. `FinalKeyTest.InsiderCannotReplaceItEvenAfterARestart`
replaces the expected failure.
