# A closed valve stayed `open` under steady readings

**Found by** the audit on real processes (`--faults capacity`). A close that the pump could not store was applied, and two minutes later the pump still showed `open`.

**Cause.** The pump used a controller's valve statement only if its position was exactly the controller's oldest unacknowledged message. With a reading
every two seconds, some receipt is nearly always on its way. A command whose report was lost stayed `stored` for the same reason.

**Fix.** A later position in the same stream counts too. The statement is in the newest segment, so every stored message is older than it.

**Test.** `SteadyReadingsDoNotKeepAClosedValveOpen`.
