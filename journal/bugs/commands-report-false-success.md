# A block or a setting reports a success that it did not have

**Found by** an independent test. The last three settings items came from its leads and from reading the fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A block's open exited with 0, although its site at another pump had a revoked device. | `select_valves()` skipped another pump's revoked device. | That pump remains, and gives the error when it is asked. |
| `config set --all` exited with 1 after any replacement. | `--all` selected revoked ids. | It omits them. A block still fails. |
| A pending setting was dropped and shown as `applied` after a move and a return. | The other pump's floor unset every older name, also one that it had never seen. | The floor unsets no value that the last report lacks. |
| Across a partition and a move, the earlier change won. | A change overrode the controller's copy, even if the controller was still at its previous pump. | It does so only if the controller had reported since the move, or was never moved. |
| The evictions of a cut-off pump unset a name that the new owner had set. | The floor rose above revisions that the controller had seen. | A change that would evict an earlier, undelivered tombstone is refused. |
| One damaged row or a read error dropped the pending settings of all controllers. | The pump loaded all rows at its start, ignored a failure, and then overwrote them. | Each row is read at its first use, and again after a failure. A damaged one shows as `refused`. |
| A report whose commit failed was never stored. | No retry. | It is retried every 10 s. |
| SIGTTOU, SIGIO and others left the actuator of `field_device.py` on. | It listed the signals to handle. | It lists the exceptions, and ignores the terminal's two. |
| A sensor file of 70 kB turned the actuator off at each reading. | The daemon ends a connection for such a line. | The example skips a reading over 200 bytes. |

**Cost.** The floor cannot say which names it covers, which left [another bug](pending-setting-undoes-unset.md).

**Tests.** `SettingsTest` (`OtherPumpsEvictions...`, `EvictionsOfACutOffPump...`, `LaterChangeWins...`, `ReportIsStored...`), `test_moved_settings.py`, and in `test_settings.py`, `test_blocks.py`
and `test_field_device.py` the cases for a revoked device, a damaged row, each stop signal, a background job and an oversized reading.
