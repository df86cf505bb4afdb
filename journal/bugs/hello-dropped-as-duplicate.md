# Relays dropped the hello of a restarted controller as a duplicate

**Found by** tracing random scenario 1401277.

**How it showed.** A controller at the end of a strip restarted. Its next hop dropped its first hello, and congestion
discarded the retry. The next hello that no relay may discard left 53 s later, and a reading was late.

**Cause.** The duplicate filter knew a packet by its origin, its serial of 7 bits and its last 4 bytes, which it took for a tag.
A hello ends in the sender's certificate, and serials restart at random. So each hello of an earlier boot among a
relay's last 40 packets matched once in 128 restarts. A pump's solicitations, which are one constant byte, matched across destinations.

**Fix.** The fingerprint covers the destination and the whole segment.

**Cost.** Up to two checksums of each relayed segment.

**Tests.** `AcceptsTheSameSerialIfAnyByteOfTheBodyDiffers` and `AcceptsTheSameBodyAndSerialForAnotherDestination`.
