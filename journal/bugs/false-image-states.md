# A node was `running` an image that it never installed, and counts were false

**Found by** an independent test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Other code with the running serial was `running` | Only the serial was compared | The platform gives the running revision. `stage` refuses a second file with the newest serial, because reports carry only serials. |
| After a failed sync or a kill, `running` without an installer; `failed` after exit status 0 | The mark *requested* stood for a run, and the status lived in the daemon | [A supervisor and its record](../installer-outcomes.md) |
| `stage` confirmed a corrupt copy | It skipped stored chunks | The daemon verifies its slots at its start and in `stage` |
| The farm's sum counted moved controllers twice | It added a dead pump's last status | Only reachable pumps with the current key count |
| A standby's API showed its guests' old states | Guests report no changes to it | It counts none, like the command line |

**Cost.** A daemon hashes up to 500 kB at its start and for each `stage`.

**Tests.** `AnotherImageWithTheRunningSerialIsNotRunning`, `FirmwareProgressTest`, `test_installer_faults.py`, `test_standby_firmware.py`.

**Still open.** Two images with one serial that are staged at different nodes have equal reports until the higher revision has spread (`DISABLED_ReportOfAnotherImageWithTheSameSerialDiffers`).
The fix is the whole revision in the report, the pump's database and the summaries. It was not built. The default serial never repeats on one machine.
