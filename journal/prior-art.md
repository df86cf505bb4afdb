# What we took from Thread, Wi-SUN and authenticated broadcast

**Problem.** Exclude a stolen node from 40,000 within 60 s, with no server. No deployed stack does
it. The facts below come from a survey of their implementations; we measured none of them ourselves.

| Source | Why it does not solve the problem | What we took |
| --- | --- | --- |
| Thread key sequence | The next key is derived from the network key, so the thief derives it too | The per-neighbour ratchet: once a neighbour has used the new key, its frames under the old one are refused |
| Thread pending dataset | The new key travels under the old one and takes effect after a fixed 300 s | Nothing; a timed cut-over is what we avoid |
| Wi-SUN | One handshake per node with a border router; a revocation takes a day | A key fingerprint in beacons, with laggards asking. Its weakness, deleting a key on a group-keyed hint, became our rule that a hint only causes a query |
| Bluetooth Mesh | A manager sends the key to each node | Send new, accept both, erase old; but we persist before acting and let a second order interrupt the first |
| uTESLA | Needs synchronized clocks and a live signer | Nothing. The order is signed, and checked once per node |
| Seluge | Disseminates code, not secrets | A hash chain under one signature, and a cheap pairwise check before the signature check |
| LEAP+ | Needs a base station and a shared bootstrap secret | A commitment that lets each receiver check the key |
| Babel | Not about keys | Sequence numbers, feasibility and sequence requests; a boot id and counter instead of stored counters |

**Decision.** Orders are public and hold no key. The node that is handed one generates the key, and
it spreads hop by hop under pairwise keys, bound to the digest of the revocation state.

Set aside without building: a key generated by the operator (the order becomes a secret, and a
restored backup forks the mesh), and LEAP+ cluster keys (one broadcast would serve every neighbour,
but a node must then remember everyone who ever held its cluster key, including evicted neighbours,
to keep the promise that it never wraps for a revoked node).
