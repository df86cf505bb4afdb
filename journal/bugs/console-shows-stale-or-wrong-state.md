# The console shows stale or wrong state

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test in Chromium.

**How it shows.**
- After a lost disk it says "Known to be lost: none", although the programs and codecs are gone. The details do not refresh.
- With the station stopped, Programs shows "running, 3 open" for 65 s. Values and Blocks do the same.
- Whole farm shows "No alarm" and old open valves for an unreachable pump, omits `unknown` valves, and shows alarms as codes.
- A block that a standby has closed shows "0 of 4". A program request that timed out shows "Failed", although it takes effect.
- A double click on Pause resumes the program. Save in the form of a deleted program creates it again.
- The chart labels 200000300 as "000300". A search that matches a local site omits those of other pumps.

**Cause.** `recovery_notice.cpp` does not consider programs or codecs, `renderConnectionError` does not mark dialogs, and `describeOutcome` does not know
of a standby. Pause and Resume are one button, and a deletion leaves the form open. The others were not traced.

**Fix to try.** Mark each view with the age of its data, name what a lost disk held, and close the form when its program is deleted.

**Test.** The expected failure `test_form_does_not_recreate_a_deleted_program`.
