# What proves that an installer has run

**Problem.** 0.4.0 set the mark *requested* before it wrote the image, and after a restart took that mark and an equal version for
success, and the mark and another version for failure. Both guesses were wrong after ordinary faults; see [the bug](bugs/false-image-states.md).

| Option | Result |
| --- | --- |
| Set the mark after the spawn, and call `waitpid` at the shutdown | An installer that stops the daemon at once runs twice. A killed daemon still loses the status, and a patch with the daemon's own version still counts as `running` after a power cut. |
| Wrap the program in `sh -c` that writes the status | Cannot tell a failed `exec` from status 127, and has no timeout. |
| **A forked supervisor with a locked record** | Chosen. The record is allocated before the run, so a full disk does not lose the outcome. |

Only the third was built; the others were rejected by reasoning. It costs one `fork` and three syncs for each installation.

An interrupted run is repeated, because a power cut says nothing about the image. The limit of 3 is the bootloader's, and ends the loop of an
installer that reboots the host. The cost: an installer that restarts the service synchronously, with an image of the daemon's own version,
was `running`, and now runs three times and is `failed`. Nothing distinguishes it from one that a shutdown has cut short.
