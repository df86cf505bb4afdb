# A valve stayed `unknown` for 60 s after both ends restarted

**Found by** an independent test of the clients. A controller restarted just before its pump. The documented time is about 15 s.

**Cause.** The controller's hello needed a retry, because the pump was down. It took that for congestion, and deferred its first segment by a keepalive interval. The path refresh
that follows a new boot of the pump was deferred too, or never scheduled if the controller had not seen the previous boot.

**Fix.** The reply to the hello says that the pump has restarted and lacks the valve's position. The deferral is then no longer than the spread of that refresh, so the load is that of any
restart of a pump. A first contact and a move keep the whole interval.

**Test.** `ControllerWhoseHelloPrecedesARestartOfThePumpConfirmsItsPositionSoon`.
