# Alarms are cleared while their cause remains, dropped or repeated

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

The active alarms were not restored at the station's start, and a task without a result counted as healthy.

**Fix.** [Each alarm states its evidence](../alarm-evidence.md), and each query fails alone. The station restores `alarms.json`, and only its monitor reports to the node. The monitor queues
each change for the command and each list for the broker, both durably. A refused list is repeated without its messages, and a second refusal raises `mqtt_down`.
The three alarms that last a day count it in uptime, because a step of the clock ended them too.

**Cost.** After a restart of the daemon, an alarm whose cause ended meanwhile can stay for up to 3 minutes, or 15 for a suspect. A broker whose access list denies `alarms` now raises `mqtt_down`.
The broker's queue is saved with each evaluation, so a restart can repeat the lists of the last 3 s. It has its own file, so that its size cannot keep `alarms.json` from being written on a full disk.

**Test.** `NoRestartOrStorageErrorClearsAnyAlarm` covers every alarm on constructed query results, and `test_alarm_continuity.py` nine of them on real processes.
