# A block or a setting reports a success that it did not have

**Open.** No fix has been tried. The causes are from reading.

**Found by** an independent test.

**How it shows.**
- A block's open exits with 0, and names no remaining pump, although its site at another pump has a revoked device.
- A pending setting is dropped and shown as `applied` after a move and a return, if the other pump has evicted an unrelated name.
- Across a partition and a move, the earlier of two changes of a setting wins.
- `config set --all` exits with 1 once any controller has been replaced.
- SIGTTOU, SIGTTIN, SIGIO, SIGVTALRM and SIGRTMIN leave the actuator of `examples/field_device.py` on.

**Cause.** `valve_client.cpp` skips another pump's revoked device. In `settings_merge.cpp` the floor defeats a name that was never delivered, and
`settings_sender.cpp` keeps `changed_names` when the controller arrives. `--all` counts revoked ids. The example's list of signals is incomplete.

**Fix to try.** Keep that pump as remaining. Exempt undelivered names from the floor. Leave revoked ids out of `--all`. Handle every signal that stops or ends a process.

**Test.** Expected failures for the block and the signal in `test_known_issues_commands.py`, and for the dropped setting in `test_known_issues_settings.py`.
