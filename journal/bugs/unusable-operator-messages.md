# Several commands gave misleading or unusable answers

**Found by** a tester who followed the manual.

| Symptom | Fix |
| --- | --- |
| `replace` showed its preview, and `--dry-run` succeeded, for a pump id that a duty key could revoke. Only the save checked it. | `replace` and `provision` check first. |
| `program set` printed the timetable of a paused program, and the guide left it paused. | It says that the program stays paused. |
| After a block was renamed, `program list` announced the next run, and `preview` exited with 0. | `list` marks the step, and `preview` exits with 1. No alarm precedes the start. |
| `program list` showed no steps, so a backup's schedule needed `--json`. | It lists them. |
| The standby that a controller had not chosen said that a standby can close its valve. | It says to try the other one. |
| `revoke --duty-key` gave no sign of an outdated site list. | The preview has the file's date, and marks revoked ids. |
| `lockout "Long Acre"` reported a number out of range. | The error asks for the id, and names the listed one. Taking the name would answer "Yes" for a former device if the list is outdated. |
| `alarms --socket DIR` and `status -d DIR` asked for the other option. | Both names work. |

**Tests.** `test_lockout_arguments.py`, `test_command_line_shows_why_a_program_will_not_water`, `test_preview_shows_signs_of_an_outdated_site_list`,
`test_revocable_pump_is_refused_before_the_preview` and `test_station_moves.py`.
