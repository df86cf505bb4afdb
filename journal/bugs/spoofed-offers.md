# Spoofed key offers suppressed real ones

**Found by** an independent review of the core, by reading.

**How it showed.** One offer in a leaf's name kept its only relay from sending it an offer or a status.
The leaf then depended on a beacon.

**Cause.** Offers have no tag, and their source counted as a holder of the key in every phase.

**Fix.** The last repair phase ignores what was overheard, and skips only neighbours that have sent an
authenticated frame since the adoption. A tag on offers was rejected: a node cannot verify the offers
that it hears before it has the key.

**Cost.** A few more statuses per rotation. A dense layout has no such phase, so there a suppressed
offer is still made up for by beacons.

**Tests.** `SpoofedOffer.DoesNotKeepTheKeyFromTheNeighborThatItNames`.
