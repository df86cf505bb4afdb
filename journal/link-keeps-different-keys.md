# Insiders could leave a link with two keys

**Found by** the design review of [competing keys](competing-keys.md). Two insiders that each let 12 keys settle made an honest relay pass on
24, and its neighbours took only 12. They kept different keys until the next order.

**Cause.** The quota was final, and a node cannot tell a relay from an insider.

**Fix.** Beyond the quota, each further key must last twice as long as the one before. A key that stays is therefore always adopted in the
end, and an insider gets one more replacement for each doubling of its time.

**What cannot be fixed here.** An insider that is not reported yet can offer a better key at any time, which moves the "final key" to
59.9 s or later. A node that refused late keys would have to refuse those of a healed partition too, and never agree with it: both arrive
as the same frame from an unrevoked neighbour. Telling them apart needs signed keys, and devices have no signing key. The delay harms
no secrecy and no traffic, because every node already has a key of the state, and a link uses either.

**Cost.** An insider can cause about 14 more replacements at each neighbour in the first day of a state.

**Test.** `HonestLinkAgreesAlthoughInsidersHaveUsedUpItsQuota`. The late key is in `test_known_issues_revocation.py`.
