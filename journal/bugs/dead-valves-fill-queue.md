# Closes for dead valves made the pump refuse every open

**Found by** an independent test of the connectors.

**Cause.** A close never expires, so each block's close adds one for every dead controller. With 64 of them, these fill the pump's limit of 65,536 commands.

**Fix.** Each controller that the pump has heard can queue 8 commands whatever the total.

**Rejected.** Merging unsent closes would end an accepted close as `cancelled`, although a close always runs.

**Cost.** Up to 8 more queued commands for each controller. A dead controller's own queue still ends at 1,024.

**Test.** `ClosesForDeadControllersLeaveRoomForAnOpen`.
