# The console shows stale or wrong state

**Found by** an independent test in Chromium.

**How it shows.**
- After a lost disk it says "Known to be lost: none", although the programs and codecs are gone. The details do not refresh.
- With the station stopped, Programs shows "running, 3 open" for 65 s. Values and Blocks do the same.
- Whole farm shows "No alarm" and old open valves for an unreachable pump, omits `unknown` valves, and shows alarms as codes.
- A block that a standby has closed shows "0 of 4". A program request that timed out shows "Failed", although it takes effect.
- A double click on Pause resumes the program. Save in the form of a deleted program creates it again.
- The chart labels 200000300 as "000300". A search that matches a local site omits those of other pumps.

**Cause.** Dialogs were refreshed only by a successful poll, and nothing marked them after a failed one. Whole farm took a pump's last report for its state.
A pump's status skips valves that were closed and have no command. `describeOutcome` took `assigned_pump` for "no command". Pause and Resume were one button.
The chart's margin was fixed, and the farm was searched only without a local match. `recovery_notice.cpp` considered only the database.

**Fix.**
- One `StaleMarker` for each dialog and the update panel turns its data grey, and shows their time, when its own request or the page's poll fails.
- An unreachable pump's alarms and valves are unknown, with the last report below. Alarms have titles. The reader of a status adds its silent controllers to `unknown_valves`.
- A block's dialog follows a standby's closes, and says that a standby cannot open.
- Pause and Resume are two buttons. A change without an answer "may or may not" have happened. The form closes when any client deletes its program.
- The notice names programs and codecs, takes 7 lines at most, and its details refresh. A pump without programs says that it inherits none.
- The chart's margin follows its labels, and a search always lists other pumps' matches.

**Cost.** A silent controller's closed valve is unknown after 130 s in its pump's console, but only after 5 minutes in Whole farm. Listing it in the status from 130 s on was built and withdrawn:
`FewFrequentSendersAreNotSlowedAfterBothPumpsWerePaused` then had 87.8 frames a second against 52.6 undisturbed, which `frame_rate` refuses. Why it costs so many was not traced.
`ContactAgeTest` has the expected failure. The status does list the controllers that were never heard, from 130 s after the pump's start.

**Test.** `console/test_console_{staleness,programs,farm,coverage}.py`, `test_console_closes_a_block_at_a_standby` and `test_chart_shows_long_value_labels_whole`.
