# A replayed hello spoiled a handshake

**Found by** an independent review of the core, by reading.

**How it showed.** A hello with another nonce that arrived right after the real one left both ends
without a session. One that arrived before the confirm was sent left one end without it.

**Cause.** A neighbour has one pending frame, and each hello replaced it.

**Fix.** A hello with another nonce waits in a second slot until the pending reply or confirm has been
sent.

**Cost.** About 1.5 KiB of RAM. A sender that forges hellos without a pause can still overwrite the
second slot, within the handshake budgets; see `adoption-deadline.md`.

**Tests.** The three cases of `SpoofedHelloTest`; `DoesNotSuppressTheReplyToALaterHello` also passed
before, and guards the new rule.
