# A reset made an image `running` before its confirmation was durable

**Found by** `UpdateFaultSweepHeavyTest` with `FIELDMESH_SWEEP_STRIDE=1`, at operation 379 of `ErrorBurst`.

**Symptom.** After 30 flash errors in a row the image was `running`, and after a power cut it was on trial again. Meanwhile a newer image could have taken the slot that a revert needs.

**Cause.** The confirmed serial was written, and each sync failed until the trial timer reset the processor. The next boot read the serial, and so never repeated the sync.

**Fix.** `ImageManager` syncs the program flash before it trusts the serial. If that fails, the image is on trial and confirms itself again. All five faults now pass at every operation.

**Cost.** 64 bytes of code, and one sync at each boot. After an error of that sync, a confirmed image shows as `trial` for a quarter of its trial time, or until a node answers it.

**Test.** `UpdateTrialTest.ResetDoesNotReplaceTheSyncOfAConfirmation`.
