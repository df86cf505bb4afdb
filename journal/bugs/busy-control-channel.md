# A busy control channel stops traffic and the rotation

Every exchange starts with a strobe on channel 0. Interference that keeps that channel busy therefore silences its area, although
15 channels are free. On a strip of 3,000 nodes with channels 0 to 3 covered over 4 km, 436 nodes had the key after 180 s, and
half of the readings were undelivered. None was lost.

**Resolved** by [a second control channel](../second-control-channel.md). Test: `InterferenceAtPumpTest`.
