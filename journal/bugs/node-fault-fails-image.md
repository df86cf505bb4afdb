# A fault of the node failed a good image, and a bad image or serial stopped updates

**Found by** an independent test; the rows on the bootloader, the missing neighbour, the timeout and the serial by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A full disk or a corrupt chunk at the activation gave `failed` for good | Every error set the mark | The installation [stays due](../installer-outcomes.md) |
| So did a flash error in the bootloader, and a trial without a neighbour | The same | No mark, and another attempt after an hour; the trial waits for a peer |
| A corrupt chunk made the installer run again | The slot was discarded with its marks | Only the count of stored chunks is rewound, in RAM |
| A trial image that faulted halted the board | The bootloader's handler ended the emulator, and needed a valid stack | It loads a stack pointer and resets. An entry point outside the image counts as a fault. |
| A hung installer blocked every later update | No timeout | `--installer-timeout` |
| `--serial 4294967295` ended a fleet's updates | No bound | Signing refuses a serial ahead of the clock, and `stage` one that is 2^29 beyond its clock and files. A fixed maximum would only move the end. |

**Tests.** `test_installer_faults.py`, `test_image_that_faults_is_reverted`, `FlashErrorAtAnyOperationDoesNotFailTheImage`, `UpdateWithdrawalTest`.
