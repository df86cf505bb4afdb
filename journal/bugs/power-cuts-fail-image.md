# Three power cuts or a vanished neighbour failed a good image

**Found by** an independent test, and listed in the known issues.

**Cause.** The bootloader counted every unconfirmed boot against the image, and the daemon every interrupted run of its installer.

**Fix.** The board tells the bootloader whether it was powered on. Such a boot repeats the interrupted one, up to 32 times. An image that has run but heard no node leaves a mark.
After either kind of trial the bootloader reverts without the mark *failed*, and the controller tries again after an hour. The third such trial fails the image, because an image can itself break
the radio or the supply. A daemon counts only stop signals towards its 3 runs, and all runs towards 32.

**Cost.** An image with a broken radio driver takes the controller off the air for three trials instead of one, and is reported as `failed` two hours later. A bootloader of 0.4.0 behaves as before.

**Tests.** `UpdateTrialTest`, `UpdateFaultSweepHeavyTest`, `test_power_cuts_do_not_use_up_the_trial_boots`, `test_power_cuts_during_the_installer_do_not_fail_an_image`.
