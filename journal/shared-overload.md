# A pump within its capacity beside an overloaded one

## Problem

About 1 random seed in 1,500 offers two or three pumps of one small field 85 to 215 readings a second
on `oqpsk-250k`, and fails `traffic_flows`. The field delivers 40 to 110 of them. One pump is offered
less than its own capacity, so the check holds its messages to the latency bound, and they take up to
330 s. Nothing is lost. [Test reviews](test-reviews.md#overload-beside-another-pump) explains why the
check stands.

## Changes at the relays

Flows take turns at a relay, and each has its own refusal backoff. After that, 2,200 runs on 22 such
seeds, with a random level of each option and a random shift of the first beacon, still failed half of
the time. Effects are changes of log(1 + late messages), with a standard error of 0.07.

| Option | Effect |
| --- | --- |
| Routes avoid crossing another pump, at a cost of 6 transmissions | -0.19 |
| A relay discards a retry only if that pump's own flow is delayed | -0.07 |
| A full queue accepts a short flow and evicts from the longest | -0.03 to -0.05 |
| A newly refused flow polls sooner | -0.01 |
| A shorter refusal backoff | +0.06 |
| Flows share 8 queue entries, not 14 | +0.10 |
| Bursts of 2 frames under congestion | +0.21 |
| An end-to-end window of 8, not 32 | +0.30 |

None was kept. The best changes the share of failing runs by 4 points, and would move traffic from a
mains-powered relay to batteries.

## Why queueing cannot fix it

The flows compete for the control channel, not for queue entries. In seed 252 the three pumps together
receive 25 to 55 readings a second, and the light one is offered 24. An equal share is below that, so
even max-min fairness fails the check. Only a policy in which overloaded pumps get less than the light
one passes: thinning their traffic to half of a pump's capacity did, on all six seeds tried.

That policy needs each controller to know that its pump is overloaded, for example from its own rate
and a controller count in the pump's status. It would cut an overloaded pump from about 50 readings a
second to 15 wherever another pump is near. It was not built.
