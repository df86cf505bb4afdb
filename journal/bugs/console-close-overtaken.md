# The console's Close could be stored before the Open that preceded it

**Found by** an independent test of the console in a browser.

**Symptom.** Open block and Close block, pressed while the station was paused, left the block open in 3 of 18 tries. A
failed "Close every valve" was not shown once its dialog was closed.

**Cause.** Each request had its own connection and thread, and nothing ordered them. The error was inside the dialog.

**Fix.** The station executes commands in order of arrival, but the network can still reorder them. So a close is also
sent under the id of each earlier open whose outcome is unknown. If that is stored, the open can never be; if it
conflicts, the open is stored and the close is repeated after it. Failures appear on the page when the dialog is closed.

**Rejected.** A queue in the page would hold a close behind an open that may never be answered, and lose it with the tab.

**Cost.** Such a close appears twice in the list of commands.

**Test.** `tests/blackbox/console/test_console_commands.py`.

**Resolved** for every client: an open now carries a version token, so the pump refuses it after any later command. The console
no longer reserves the open's id with a second close.
