# Adoption can still miss its 60 s

**Found by** the random campaign, and by the review of the threat model.

Three causes are fixed: [late answers](late-answers-dropped.md), [used-up budgets](forgeries-keep-order-out.md)
and [the retries of an overload](overload-starves-yard.md). Two are **open**.

## Weak links at the edge of a saturated yard

In random scenario 745109, a node is connected only by links of 8 to 11 dB that are down 30 to 40% of the time, to
a yard that is offered several times its capacity. In a failing run it decoded no frame for 54 s. Links that are down
90% of the time can miss the deadline without an overload.

These attempts ran together in a factorial design, with 64 offsets to the nodes' generators on each of 745109,
763171 and 1112016. None lowered the slowest first adoption beyond the error of about 3 s, and 6 runs of 745109 still missed:

- Prefer a source that a status has confirmed to one that a broadcast suggests.
- No backoff for requests to a confirmed source.
- No refund for a failed request that only a broadcast suggests.
- The narrow backoff window of data for order chunks.
- Probe the sender of a key offer that has no session.

**Test.** `test_edge_of_an_overloaded_yard_adopts_in_time`, an expected failure.

## A flood of hellos in the name of the only new neighbour

A first contact cannot be authenticated cheaply. The two nodes share no secret that a revoked thief lacks, and
a certificate is public. A controller makes about 30 signature checks a second, and a thief within its fifth of
the airtime sends ten times as many hellos. So no budget guarantees that the genuine one is checked, and a node
without a budget would spend its CPU and battery on forgeries. Budgets per signal strength defeat a flood at any other
strength. A fix needs a cheap proof from provisioning, which identities do not have; it was not attempted.

**Test.** `test_handshake_flood_does_not_delay_adoption`, an expected failure.
