# `fieldmesh valve` did not say that a request was a duplicate

**Found by** an independent test of the clients. An open with a reused request id printed `applied` and left the valve closed.

**Cause.** The text output ignored `duplicate`. With `--wait`, the polled state replaced the first reply, so the JSON lost the field too, as did a group's cancel.

**Fix.** The line of each retried open, close or cancel says so, and the JSON keeps the field.

**Cost.** None.

**Test.** `test_retry_is_shown_as_a_duplicate`.
