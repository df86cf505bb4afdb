# `pump_refill` required a refill without a path

**Found by** `fieldmesh sim --random 9201761 --moves`. Controller 2048 sent 5 readings to pump 512, and moved to pump 256 at 48 s.
Pump 512 was revoked at 110 s, and those readings never reached 256.

**Cause.** The check was wrong, as a second developer confirmed from the field and the history. Pump 512 was the only relay between the halves of the field:
its neighbours are 340 m apart, and the range is 268 m. The check took later readings on 256 as proof that the refill was over,
although they had arrived before the revocation made one due.

**Fix.** Later readings prove nothing if the controller moved before the theft and has never been connected to its pump since.
The missing readings count under the existing exemption for ends that are not connected. Any connection after the theft keeps the violation.

**Test.** `Assignment.ReadingFromBeforeTheRevocationDoesNotEndTheRefillOfADisconnectedController`.
