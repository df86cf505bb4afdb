# Earlier forgeries kept a genuine order out

**Found by** tracing the node that missed the adoption deadline in a timing variation of random scenario 1112016.

**How it showed.** A node with excellent links heard the genuine order 15 times and dropped every copy as
rate-limited. It then heard dozens of key offers and requested nothing. It adopted after 68 s.

**Cause.** A revoked thief had used up both the failed signature checks for broadcasts and the requests that
unauthenticated frames may cause. The order's token should have allowed more checks, but the node looked at it only
after the budget. Only status queries remained, and a saturated yard sends one in 9 s.

**Fix.** A node whose budget is used up checks the token first. Each newer token, from a head or a wake frame,
permits 12 failed checks and refills the requests. In random scenario 763171, the slowest first adoption fell from 28 s to
17 s, as the mean of 10 offsets to the nodes' generators.

**Cost.** Up to 32 hashes for a forged head while the budget is used up, as for a forged wake frame. A thief
that has the order before its hand-over can still spend that token's share early.

**Tests.** The three cases of `ExhaustedBudgetTest`.
