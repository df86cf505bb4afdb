# The fail-safe missed a lost pump disk

**Found by** an independent test of the valves. The pump lost its disk, with a queued close, before it had
acknowledged the report of the open. The valve stayed open, and the pump showed `closed`.

**Cause.** The controller inferred the loss from a refill of messages that were acknowledged since the open.
There were none.

**Fix.** A pump states its disk generation in each handshake, and a controller closes its valve when that
changes. A rolled-back disk image has the same generation, so two detectors back it up: the refill, and a
report for a command that the disk lacks, after which the pump asks for the valve's position and closes it.

**Cost.** A restore closes every open valve, even one that the backup shows as open.

**Test.** `tests/pump/disk_generation_test.cpp`; `tests/transport/valve_safety_test.cpp`:
`PumpClosesAValveThatItsDiskCannotExplain`.
