# After a pump had started empty, no pump excused a dead one

**Found by** a tester, on real processes. One pump died. In a later power cut the others restarted, and one had lost its disk. Every later `lockout` said "Not yet", instead of "All reachable".

**Cause.** Introductions are kept only in RAM, so nobody could pass on the dead pump's. The empty pump learned its id as a missing device, and never challenged it. A pump is excused only if
every listener's evidence lists it as silent, so the proof failed everywhere. A new pump or a successor had the same effect.

**Fix.** A missing device that the pump's own site list calls a pump is treated as one. A flag in the summary would also work without a site list, but a stolen pump could then turn any controller into
a silent pump for good. So a pump without a site list still answers "Not yet", which is the safe side.

**Test.** `LockoutHistoryTest.EmptyPumpExcusesADeadOneThatNobodyCanIntroduce`.
