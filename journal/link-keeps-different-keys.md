# Insiders could leave a link with two keys

**Found by** the design review of [competing keys](competing-keys.md). Two insiders that each let 12 keys settle made an honest relay pass on
24, and its neighbours took only 12. They kept different keys until the next order.

**Cause.** The quota was final, and a node cannot tell a relay from an insider.

**Fix.** Beyond the quota, each further key must last twice as long as the one before. A key that stays is therefore always adopted in the
end, and an insider gets one more replacement for each doubling of its time.

**What cannot be fixed here.** An insider that is not reported yet can offer a better key at any time, which moves the "final key" to
59.9 s or later. A node that refused late keys would have to refuse those of a healed partition too, and never agree with it: both arrive
as the same frame from an unrevoked neighbour. The delay harms no secrecy and no traffic, because every node already has a key of the
state, and a link uses either.

No rule avoids it. Hand the same order to two honest nodes, A and B, while they are apart. Each must have a key within 60 s, and
the thief, who reads the order, must not learn it, so each draws its own. If they meet an hour later, one of them, say A, must replace its key
for the mesh to have one. Now let B be an insider that runs the same program with the same random bytes. A receives the same frames, and so
replaces its key an hour after the order.

| Considered | Why it does not help |
| --- | --- |
| Keys signed by the device that drew them | B signs with its own valid key. That was an earlier, wrong guess. |
| The older key, or that of the larger group, wins | No node can verify an age or a size, so B claims the best. |
| Partitions keep their keys after a heal | A beacon is authenticated by one key, so the two parts would never use each other's beacons, and the mesh would not have one key. |
| The authority puts the key in the order, encrypted for all unrevoked devices | That removes the draw, but needs broadcast encryption, whose secrets the installed identities lack, or 40,000 wraps in each order. |

**Cost.** An insider can cause about 14 more replacements at each neighbour in the first day of a state.

**Test.** `HonestLinkAgreesAlthoughInsidersHaveUsedUpItsQuota`. The late key is in `test_known_issues_revocation.py`.
