# A refusal made the console forget an open that was still in flight

**Found by** an independent test of the connectors. Open was clicked twice while the daemon was paused. The first request
got a 503 while the second was on a slow link. A close was confirmed, and the second request then opened the valve.

**Cause.** Both requests had one id, and the first refusal removed it from the unresolved opens, so the close did not
[reserve it](console-close-overtaken.md). A retry of a block that the pump refused for one valve did the same.

**Fix.** The tab counts each open's attempts, and a refusal ends only its own. A block's open that has an outcome for every valve
is no longer retried, as [before](console-block-never-opens-again.md), but a close reserves its id while another attempt may arrive.

**Test.** `tests/blackbox/console/test_console_commands.py`: `test_refused_click_does_not_settle_a_second_click_in_flight` and
`test_refused_member_does_not_complete_an_earlier_attempt_in_flight`.
