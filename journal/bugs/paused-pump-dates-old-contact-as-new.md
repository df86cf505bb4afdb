# A paused pump dated an old contact as new

**Found by** an independent test.

**How it showed.** After a pause of 135 s, a pump showed a valve that another pump had opened as `closed`, observed just now.

**Cause.** A frame that had waited in the radio got the time at which the daemon read it.

**Fix.** For 2 s after a gap of over 5 s between two events, a contact gets the time at which the gap began.

**Cost.** A fresh frame in those 2 s is dated too early, until the next one.

**Test.** `ReadingThatWaitedDuringAPauseIsNoNewContact`.
