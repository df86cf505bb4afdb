# A move started an image that was activated for another pump

**Found by** a tester of the operator's tools.

**How it showed.** An image was on trial with `activate --pump 2`. Pump 1 failed, and after `move 1 --to 2` all its controllers installed the image.

**Cause.** A controller compared the activation with its present pump, after every order.

**Fix.** It compares the pump of its identity, unless it is moved singly to another. The signer adds what only the table knows: the pumps and the single controllers that are moved to that pump at the signing.

**Wrong guess.** At first the guests of a temporary assignment never counted. An earlier reproduction moves them and then activates their new pump, as 0.4.0 allows, and its set-up failed.

**Rejected.** Listing every id would also cover nodes of 0.4.0. But interleaved ids exceed the 7,019 ranges, and a spare that is installed later would be left out.

**Cost.** An activation that 0.4.0 has signed no longer selects the controllers that were moved to its pump, or that its pump has inherited. Sign it again.

**Test.** `test_no_move_starts_an_image`.

## What remains

A tester found that a single move still changes the selection. After `move 11 --to 2`, `activate --pump 1` leaves controller 11 `staged`, and a later `move 11 --to 1` makes it install the image.
A move away after the signing deselects a controller. `Updater::find_selectable_pump()` reads the present table, and an activation has no way to exclude an id or to name a table.
A fix needs one of those in the firmware, which has almost no code space left, and none was tried. Two cases of `test_no_move_starts_an_image` are expected failures.
