# Protocol version 8 is in the labels

**Problem.** The fixes of the lockout answer and of programs change the summaries and the valve messages, so a node of 0.4.0 must not join a later mesh and misread them.
The version was in the top 3 bits of a frame's first byte, and 7 had used them up.

| Option | Verdict |
| --- | --- |
| Wrap to 0 | Those values hold the frozen update frames, and the frozen strobes and acknowledgements would keep 7 anyway. |
| Reuse 3, 4 or 5, which no release had | Three more versions, and every frame type moves in the dissector, the firmware and the tests. |
| **Put the version into the labels of link keys and beacon tags** | No byte on the air. The test of updates across versions already did exactly this. |

The cost: nodes of two versions try handshakes with each other, which fail, instead of dropping the frames at once.

As with [version 7](protocol-version-7.md), version 8 may change without a new number until its release.
