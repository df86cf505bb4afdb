# A submit that a full log refused took the node's key

**Found by** reading, and reproduced with 513 orders from copies of an authority. `submit` said only that a limit was exceeded, and the node
then held no key.

**Cause.** The order is genuine, so the node knows that its key is stale. Keeping the key would serve the thief, so that part is right. The
answer hid it, and named no remedy.

**Fix.** The error says that the node holds no key, and asks for `fieldmesh rotate --cumulative`. That order restores the key, also by radio.

**Cost.** None.

**Test.** `FullLogExcludesTheRefusedIdUntilACumulativeOrderRestoresTheKey` covers the node. No test covers the message, which takes 513 signed orders.
