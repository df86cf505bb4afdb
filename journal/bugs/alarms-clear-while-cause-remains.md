# Alarms are cleared while their cause remains, dropped or repeated

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- A restart of the daemon clears `silent_area` for 3 minutes, and `pump_unreachable` for one.
- A damaged page raises `storage_failure`, and clears the alarms whose queries no longer run.
- An alarm that comes and goes while `--alarm-command` runs is never delivered.
- If the broker refuses the retained topic `alarms`, it stays stale without `mqtt_down`.
- `fieldmesh alarms` makes the farm status show a stopped station without `station_down` for 2 minutes.
- A restart of the station repeats an unchanged alarm as `changed`.

**Cause.** `health.cpp` treats an alarm that it could not evaluate as known, and reports to the node from any caller. The notifier samples only between
runs of the command, and compares with a message whose invalid UTF-8 was replaced. `mqtt_session.cpp` only logs the refusal.

**Fix to try.** Record for each query whether it ran. Report only from `serve`. Queue the changes in the monitor's thread. Repeat a refused list without its messages.

**Test.** Expected failures for the damaged page and the stopped station, in `test_known_issues_alarms.py`.
