# `lost_messages_total` could decrease

**Found by** an independent test of the connectors. Prometheus takes a counter's decrease for a reset, and so for a new loss.

**Cause.** It was the sum of the gaps, which shrink when a message arrives after all.

**Fix.** Such messages stay in that counter, and `recovered_messages_total` counts them.

**Test.** `tests/pump_store/sqlite_pump_store_test.cpp`: `CountsOnlyWhatAGapHadCounted`.
