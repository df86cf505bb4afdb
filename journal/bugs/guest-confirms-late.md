# A controller in a failover confirmed only with its next reading

**Found by** `district_100000`, whose answer took 17.5 to 24.1 s on three seeds, although 90% of the controllers had confirmed after 3 s.

**Cause.** A trace of seed 8301 showed five late controllers. None had a session with its owner yet, three minutes after the cold start, and each reported to a standby, whose result awaited it.
A controller confirmed only to its owner, and a pump pinged only its own controllers. Most guests were saved by a side effect: after an order, a standby queries the valve of each guest that it has heard
within 30 s, and the status confirms. These five had been silent for 35 to 40 s. Any failover with idle or paced controllers had the same delay, of up to a keepalive interval.

It was no regression of the confirmations, as first suspected. Earlier runs had been lucky with their seeds, or had fewer failovers during the cold start.

**Fix.** The session with a standby has its own `StateConfirmer`. A standby pings its guests, which answer with a keepalive.

**Cost.** One batch more in a controller's RAM, about 250 bytes.

**Test.** `FailoverTest.IdleGuestConfirmsAtOnceAndIsAskedIfThatIsLost`.
