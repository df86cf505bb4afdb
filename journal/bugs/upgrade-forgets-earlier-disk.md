# After an upgrade, the readings of an earlier disk were lost without a gap

**Found by** an independent test of the operator's tools. A controller's disk was replaced or restored under 0.1.0 or 0.2.0, or at the upgrade. Later its pump lost its disk, and with it 103 readings.

**Cause.** Those versions named no disk. The pump credited all its streams to the present one, so the controller got no orphan range.

**Fix.** One log has each sequence number once. At the first contact after the upgrade, the pump counts the messages whose numbers repeat or exceed the log, and sends that as one orphan range.
The range has no real numbers, so a pump that is restored from before the upgrade credits all its messages to it. That count can be too small, but not too large.

An independent test showed that a controller's copy of 0.2.0 trimmed that range as if it had real numbers (`OldCopyOfTheControllerKeepsTheRangeOfItsEarlierDisk`).

**Rejected.** A range of unknown count would stay silent at a restored pump, and raise the alarm at each later restore with another controller disk.

**Limit.** An earlier disk's readings go unnoticed if the present log has the same numbers, and has sent them to another pump or not yet at all.

**Test.** `UpgradedGapTest`: `ReadingsOfADiskThatWasReplacedBeforeTheUpgradeAreCounted`, `ReadingsThatARestoreBeforeTheUpgradeHasDroppedAreCounted`, `ReadingsOfADiskThatIsReplacedAtTheUpgradeAreCounted`.
