# A second click on Close missed another client's open

**Found by** an independent test of the connectors, from the code. Close, an open from another client, and Close
again within 2 s left the valve open.

**Cause.** Equal clicks within 2 s shared an id, so the pump answered the second close as a duplicate.

**Fix.** Each close and each cancel has a new id.

**Cost.** A double click sends two closes.

**Test.** `tests/blackbox/console/test_console_commands.py`: `test_repeated_close_ends_an_open_of_another_client`.
