# The deadline check exempted more than the promises do

**Found by** the review of the project's own checks.

**How it showed.** Three kinds of run passed although they could break a promise:

- Any stolen node with any attack suspended every deadline of its component, even one that only replays frames.
- A refusal never counted once anything had extended the deadline, such as the cold start or a fault elsewhere.
- A pump counted as overloaded from 180 messages a second, although the published capacity is 333 readings.

**Cause.** The exemptions were written for the worst attack and the slowest profile, and applied to all.

**Fix.** Only `sinkhole` and `impersonate`, which falsify routes, suspend deadlines. A refusal between connected
nodes needs an earlier message between the same two that a permitted delay has held up. On `gfsk-2m` at ordinary
loss, the capacity is 335 messages a second.

**What remains.** An insider that falsifies routes does stop the traffic of honest nodes; see
[the sinkhole](insider-sinkhole.md).

**A mistake in the fix.** Random scenario 1301613 then failed, because a disk filled 14 ms after the request that it refused.
The sender must now stay active for a second after the request.

**Tests.** The cases of `TrafficExemption`.
