# A pump with an empty or rolled-back disk served a thief

**Found by** the design review of restores, and listed as a limit. Such a pump stored the readings of a revoked controller and
commanded it, as long as it heard no honest node.

**Cause.** The pump knew revocations only from its flash.

**Fix.** Two records outlive that disk. A pump's identity file now has the number of ids that were revoked before its id was issued, and
`sites.json` lists them, besides its replaced ids. A pump that has served no controller from its disk exchanges no payload until its
state has all of them. Any other pump refuses the listed ids until an unlisted neighbour shows the same state.

The count is of revoked ids and not the epoch, so that a move or a rotation that was signed but not submitted stops nothing.

**Failed attempt.** Taking the count whenever the file is written knows more, but a recovered authority then no longer wrote identical files.

**Two bugs of the first version**, found by an independent test of the fix, came from a revocation that was signed by mistake and withdrawn.
A pump refused the listed controller for as long as it ran, and a pump that was issued in between waited for ever. Hence the unlisted neighbour,
and `withdraw` now lowers each pump's count.

**What cannot be fixed.** Take a farm with one pump and one controller, and an order that revokes the controller and is newer than the
pump's identity and site list. A pump with an empty disk then has exactly the files, and receives exactly the frames, that it would
without that order, when it must serve the controller by itself. No rule can tell the two apart. The same holds for an image that is
rolled back with its timestamps, against a plain restart, and for a controller with such a disk that hears only its revoked pump: its
identity was written when that pump was still valid. A controller's claim that the pump had an earlier disk does not help. An honest one
makes it too and needs its refill, and a thief can omit it. One honest node in range ends each of these cases.

Waiting for more witnesses was considered again, and only moves the limit. Whatever set of devices lets a new pump start by itself, the same set, stolen,
starts an empty one; and any set larger than one controller stops the first readings of a new farm. Another pump is no witness either: if the empty
pump can reach one, it already learns the order on the way, and if it cannot, it looks like the first pump of a farm whose others are not installed yet.

**Cost.** Identity version 3, which 0.2.0 cannot read, for a pump that is provisioned after a revocation. Such a pump waits if a
revocation was signed and never submitted.

**Test.** `tests/blackbox/test_outdated_pump.py`. The remaining case is in `test_known_issues_revocation.py`.
