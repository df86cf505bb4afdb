# Forged beacons falsified a neighbour's sample phase

**Found by** the analysis of a random scenario, as the likely cause of 12 s of failed calls.

**How it showed.** After one false phase, every strobe missed the neighbour.

**Cause.** Any holder of the epoch key can forge a beacon, and its arrival time replaced the phase until
the next genuine beacon.

**Fix.** A node also keeps the phase at which the neighbour last answered. If the two differ, the
attempt after a failure uses that one, and an answer restores it. Ignoring contradictory beacons was
rejected, because a wrong phase from a handshake would then never be corrected.

**Cost.** 512 bytes of RAM. Each forged beacon still costs one attempt.

**Tests.** `SpoofedBeacon.FalseSamplePhaseCostsOneAttempt`.
