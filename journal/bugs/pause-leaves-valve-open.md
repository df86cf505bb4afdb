# A pause leaves water running, or comes late

**Found by** an independent test.

**How it showed.** After another client's open had expired, `pause` sent no close. Over HTTP it waited behind all readers. A step back of the clock ran a start that had been paused.

**Cause.** A queued open made the result final, and final valves were skipped. The route shared the readers' threads. Any earlier reading of the clock lowered the program's effective time for good.

**Fix.** A stop visits every valve of the current batch, and is served before each other run. Program changes have their own HTTP lane. The lower time is kept apart, and counts only while the clock is before the original one.

**Cost.** Nine idle threads.

**Test.** `test_pause_closes_a_valve_whose_other_open_has_not_run`, `test_step_back_of_the_clock_does_not_run_a_paused_start`, `ProgramFaultTest`
