# A group command succeeded while a valve stayed open

**Found by** independent tests of the valves and of plain use.

**Symptom.** `valve close --all` or `--block` exited with 0 and named no remaining pump: without a `sites.json` beside the
socket, after a `send` to another pump's controller, and after a change of pump by identity file.

**Cause.** A missing list counted as an empty farm. A pump claimed every controller that it had heard or had queued
anything for, against the list. From reading: an installed spare of another pump was ignored, and the command line took
another farm's list.

**Fix.** A result has `has_site_list`, without which the valves still close and the command fails. Under the systemd
units, the default list is the installed one. Only a queued open makes a pump list a controller that it has not heard. A
valve that one pump has heard and the list gives to another gets the command and also remains, until its assigned pump has
listed it or it has applied the command. Controllers that other pumps have reported cover spares and, for `--all`, an
outdated list.

**Rejected.** Trusting the list alone would send no close to a valve whose new identity is not installed yet.

**Cost.** `--all` needs a site list to exit with 0, even on a farm with one pump. The former pump of a valve keeps a
queued command for it, unless it has learned of the change.

**Test.** `tests/blackbox/cli/test_group_coverage.py`. The existing test of `close --all` without a list now expects 1.
