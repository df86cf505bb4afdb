# A migration that waited for space blocked a large pump

**Found by** an independent test.

**How it showed.** With 3,300 controllers of 0.3.0 and a full disk, the pump answered no request and adopted no key.

**Cause.** Each transaction ran the deferred script two or three times.

**Fix.** After an attempt of over 0.5 s, transactions fail at once for 50 times as long, or [until 2 MiB have been freed](slow-migration-refuses-open.md).

**Cost.** Each attempt still blocks the node, and `prune` makes one for each 50 messages.

**Test.** `DeferredScriptTest`.
