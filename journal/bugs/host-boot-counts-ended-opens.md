# The limit on open valves counted wrongly

**Found by** two testers, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The open of a revoked, moved or dead controller had long ended, but counted against `--max-open` again after each boot of the host. After a later open that expired, a restart of the daemon sufficed. | An open was at most as old as the present uptime, or as the valve's newest open. | Each open is at least as old as the uptime that `clock_spans` proves since its acceptance. The first fix dated only the newest open that way, and missed the second case. | `ClockSpansTest`, `OpenValveLimitTest.ExpiredOpen*` |
| After a short open that the disk had refused, a second valve opened beside a running one, with `--max-open 1`. | The limit took the newest stored command, which was applied, for the refused open. | It compares their ids. | `OpenValveLimitTest.OpenThatTheDisk*` |

**Cost.** A commit with a command extends the span, which is at most one more page a second. The uptime after the last such commit can lack a minute, for which an open then counts again. An open that 0.4.0 accepted has no span, and keeps the old bound.
