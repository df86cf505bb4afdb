# After 64 commands without effect, the pump closed a running valve

**Found by** an independent test of the core. A scheduler repeated an open while its controller was cut off, and all of them expired. The position was then `unknown` until the next
command with an effect, and a restart of the pump sent a close that ended a confirmed opening.

**Cause.** The pump searched only its last 64 commands for the one that decides the position. Finding none, it took the controller's statement for a disagreement.

**Fix.** The search has no limit. One function serves the reported position and the comparison with a statement.

**Cost.** A query of the position reads each command since the last one with an effect.

**Test.** `ManyCommandsWithoutEffectNeitherHideNorEndAnOpening`.
