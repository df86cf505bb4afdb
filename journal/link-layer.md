# Link layer: no ephemerals, no stored counters, no ciphertext queue

These choices were made by arithmetic, before the first run.

**Ephemerals in the neighbour handshake.** A certificate check and one X25519 cost 45 ms per end.
An ephemeral key and one more X25519 make it 75 ms, and, more important, turn every later handshake
with a known neighbour from 0.3 ms into 30 ms that an attacker can trigger by replaying a hello.
What they would protect is small: with a stolen device key and an old recording, a thief reads that
device's own links, which expose routing headers and superseded epoch keys. Payloads have their own
ephemerals end to end. We use static-static with nonces.

**Counters.** Thread stores its frame counter 1,000 ahead. That fails on a rolled-back disk, which a
node cannot detect. Sessions live in RAM and include a fresh nonce from both ends, so a restart
costs about 15 x 45 ms of CPU and no counter is ever stored. Beacons use a PRF, which has no nonce.

**Handshake floods.** A first contact has no cheap authenticator: a node that is 200 epochs behind
looks exactly like a revoked thief. One token bucket would let the thief take every token. The only
property of a sender that a receiver measures itself is signal strength, so there are 16 buckets
indexed by it. An attacker that varies its power can drain all of them, at 8 checks a second.

**Queues hold plaintext.** A frame is sealed when the radio is free. A rotation then needs no
re-encryption and no search of queues for stale frames, only one cancel of the frame in the radio.

**Rank apart from cost.** Babel compares a neighbour's advertised metric with the node's own
feasibility distance, so a parent whose cost rises becomes infeasible and forces a sequence request.
Link costs on this radio fluctuate all the time. We advertise the feasibility distance itself (2
more bytes a pump) and compare distances; cost can then rise and fall without starving anyone.
