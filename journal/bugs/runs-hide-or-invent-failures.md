# Runs hide or invent failures

**Found by** a tester, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one run on a clock that was 300 days ahead, no failed run raised `program_incomplete`. | The latest run was the one with the latest start. | A run that is recorded while the clock is before an earlier run's start begins a new `clock_epoch`, which orders first. The order of insertion would not do, because missed starts are recorded late. | `ProgramStoreTest.RunsAfterACorrection*` |
| A run was `complete` although another program had taken its valve. | Any operator's open since the start made any replacing open an override. | The replacing open itself must be an operator's. | `ValveAssessmentTest.EarlierOpen*` |
| The steps after a pause were `missed`, with an alarm, if the daemon was down until they had passed. | The stop was dated when the run was next decided. | A stop stores the run's elapsed time. | `ProgramStoreTest.PauseStops*` |

**Cost.** Two columns in `programs.db`.

**Still open.** A date that has run on a fast clock is skipped when it really comes, and no alarm says so. The tester found that by reading, and no fix was built.
Repeating a start of an earlier `clock_epoch` would water twice after a short visit of the clock to a past year. A fix needs a day of proven uptime since that run, and new request ids.
