# A pump that was upgraded first withheld the next activation

**Found by** an independent test, before the release.

**How it showed.** A pump restarted into a new protocol version. An activation for its controllers, staged there afterwards, reached nobody.

**Cause.** The pump had no witness until its controllers ran the image, and any part that it stored while it waited ended its serving.

**Fix.** If the waiting pump may serve its image, an activation does not end that, and is served too.

**Rejected.** Exempting every activation. A restored pump, which knows that it lacks a revocation, would then send one to the thief.

**Cost.** After an ordinary restart, a thief whose revocation the pump has missed can get a later activation. It has no code, only ids.

**Left.** An image that is staged at such a pump needs `confirm-restore`.

**Test.** `UpdateServingTest.RestartedPumpServesALaterActivationOnlyWithAnImageThatItMayServe`.
