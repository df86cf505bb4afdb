# A run that watered nothing is complete

**Found by** an independent test.

**How it showed.** Valves were `overridden` after a clock step, a close before the start or after the batch, or the pump's own withdrawal. A missed run had no valves after a move. A final `missed` later became `unknown`.

**Cause.** `overridden` was the default for anything unrecognised, and a past start was planned with today's assignments, by a selection of its own.

**Fix.** Only an operator's event between the start and the batch's end overrides. The next run's timetable is stored in advance. A step selects with the block command's code. After a start of the node, `missed` needs the controller's count.

**Cost.** The result of a batch that a restart of the node has touched can take 45 s, plus 1 s for each 20 controllers.

**Test.** `ValveAssessmentTest`, `ProgramFaultTest`, `test_commands_after_a_missed_run_do_not_hide_it`, `test_earlier_close_overrides_no_run_whatever_its_date`
