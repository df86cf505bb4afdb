# A gap in the outbox cost a scan for each missing number

**Found by** the fuzzer of flash images.

**How it showed.** A boot took over 100 s under the sanitizers.

**Cause.** Each missing sequence number was searched for in its page, and then failed with a synced record of its own.

**Fix.** A search that misses remembers the whole gap, and one settlement fails all of it.

**Cost.** 8 bytes of RAM.

**Test.** `GapOfAnyLengthCostsOneScanAndOneCompletion`.
