# In a saturated yard, a controller's only next hop waited behind every new link

**Found by** `YardDeliversItsBacklogAfterAMassRestart`, after other fixes had changed the course of its seed.

**How it showed.** One controller had a route for 100 s, and none of its packets left it.

**Cause.** A trace showed its next hop in the state `kMismatched` for two minutes. After three attempts a status waits for a background slot, which goes to the link with the fewest
attempts. A yard has a slot every few seconds, and always a new link.

**Fix.** A stalled link to the next hop of the node's own pump takes the background slot first. That adds no frame.

With six other seeds of that scenario, the reading p99 was 146 to 166 s before, and 146 to 159 s after. Neither set had a violation.

**Test.** The same one, unchanged. It depends on its seed, so a later change can hide the bug from it.
