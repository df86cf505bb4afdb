# One route request exhausted a pump's sequence counter

**Found by** an independent review of the core, by reading.

**How it showed.** One request for the last number of the epoch made the pump take it. It could then
answer no further request until the next order.

**Cause.** A pump took any requested number of its epoch.

**Fix.** One request skips at most 65,536 numbers, and all requests in one state at most 1,048,576.
Refusing every jump would be wrong: after a restart, a pump can learn its earlier number only from a
request. A limit per request alone would last for 256 requests.

**Cost.** Nothing. An insider can still inflate counters with false adverts until it is revoked, as the
threat model says.

**Tests.** `PumpSequence.RequestsDoNotExhaustTheCounter`.
