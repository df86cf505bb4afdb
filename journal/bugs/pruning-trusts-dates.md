# Pruning deleted recent commands and readings after a wrong clock

- **Found by:** an independent test.
- **How it showed:** `prune` deleted commands that were seconds old and dated by a slow clock. `--retain-days 1` deleted a reading of 23 hours after three steps of 50 minutes.
- **Cause:** commands were selected by date alone, and retention ignored the recorded steps.
- **Fix:** commands are deleted only before the first position whose age is in doubt, by the clock spans of all commits and, for older data, the clock runs of messages. Retention subtracts each step, and each interval with a reboot.
- **Cost:** one command with a recent date holds back all later ones until it is old, or `--trust-clock` is given.
- **Test:** `RetentionTest`, `test_prune_keeps_commands_that_a_slow_clock_has_dated`, `test_commands_after_a_recent_one_are_in_doubt`.
