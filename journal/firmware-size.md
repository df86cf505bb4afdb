# Making room in the controller's image

The image used 177,820 of 180,224 bytes of RAM, and several features were about to add to its RAM and its code.
The sizes of members came from the debug information of `ControllerNode`, and the stack frames from GCC's call graph.

| Change | Code | RAM | Cost |
| --- | --- | --- | --- |
| Public keys by the Montgomery ladder, without libsodium's table; an assertion only traps; alignment of 4 for 8-byte values | -37.8 KiB | -2.8 KiB static | A public key takes 26 ms, which the model had always charged. `make firmware` now checks it. |
| No AES decryption, which CCM never uses | -2.3 KiB | | |
| Buffers of 1 to 2 KiB moved into functions that are not inlined; searches read unpacked words without an `IdRun` | | -2.1 KiB of stack | |
| `-fconserve-stack` | | The estimate rose to 17 KiB of stack | Dropped |

The goal was 12 KiB of RAM, and 4.9 were reached. Three quarters of the static RAM are the revoked ids (40 KiB), the packet queue (39),
the reverse paths (14), the adverts (10) and the neighbours (13), and each of these sizes is a limit of the protocol. A compressed set of
revoked ids would save at most 5 KiB: 65,536 of 319,488 ids take 35 KiB with Elias-Fano coding. The stack has at least four unrelated chains of 10 KiB,
so each further fix gains about 400 bytes.

## A second 6 KiB

| Change | RAM | Cost |
| --- | --- | --- |
| An advert takes 4 bytes instead of 10: its cost, its rank as a difference, and an index into 6 sequence numbers for each pump | -4,992 | With a seventh number among the neighbours, the adverts of the lowest are dropped until they are repeated. |
| Bit fields for the flags of a queued packet | -1,152 | None |
