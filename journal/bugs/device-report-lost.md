# A short pump outage hid a low battery and `key_contested`

**Found by** an independent test of the connectors.

**Symptom.** The pump was down for 5 s when a controller reported. Minutes later it still showed 90% in place of
5%, or no `key_contested`.

**Cause.** A report travels in a keepalive, which is not answered, and counted as delivered once it was sent.

**Fix.** A keepalive with a new battery level or key suspect asks for a confirmation. Until that arrives, the report
is repeated at intervals that double from 30 s.

**Failed attempt.** Taking a receipt that echoes the report's counter as the confirmation. On a busy controller a
reading follows at once, so the echo was always later and the repetition never ended.

**Cost.** One control segment for each such report. Other fields are still sent once; they carry their time.

**Test.** `DiagnosticsTest.BusyControllerRepeatsALostBatteryReportUntilItIsConfirmed`.
