# A moved controller's first hello was discarded by relays

**Found by** tracing random scenario 7703029, a strip whose pump is replaced during its controllers' handshakes.

**How it showed.** A controller with a queued reading sent its first hello to the new pump as a discardable segment. A congested relay
dropped it, and the next one followed 66 s later.

**Cause.** The session still recorded that a hello for that reading was in transit, although that hello was for the previous pump.
So the first one to the new pump counted as a retry.

**Fix.** A move clears that state. The seed still has [late messages](late-messages-on-strips.md).

**Test.** `FirstHelloTest.IsNotDiscardableAfterAMoveDuringAHandshake`.
