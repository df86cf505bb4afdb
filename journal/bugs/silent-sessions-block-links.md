# Sessions of departed neighbours blocked new links

**Found by** an independent review of the link code, by reading.

**How it showed.** A relay with one live neighbour and 27 departed ones never linked to a new neighbour
that it did not strictly need, so it stayed without an alternate path.

**Cause.** Sessions are kept when they fall silent, so that a healed link needs no handshake. Every
threshold on the number of sessions counted them.

**Fix.** A session without an authenticated frame for 320 s is expired. It is still kept, counts against
no threshold, and a full table evicts it. Counting only live sessions was rejected, because links in a
saturated yard are often silent for seconds, and more handshakes would add to that load.

**Cost.** Nothing measurable.

**Tests.** `SessionsOfDepartedNeighborsLeaveRoomForOptionalLinks`.
