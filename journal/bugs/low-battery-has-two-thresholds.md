# A battery at exactly 20% was low in one view and not in the others

**Found by** a review of the documents. The farm status listed a battery of at most 20%, and the metric and the console one below 20%.

**Cause.** The threshold was written twice in C++. **Fix.** Both use `is_battery_low()`, which takes the majority's rule.

**Test.** `DiagnosticsTest.FarmStatusListsABatteryBelowTwentyPercentAsTheMetricDoes`.
