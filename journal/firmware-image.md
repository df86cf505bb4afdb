# What the Cortex-M4 image contains

The size check linked only `ControllerNode`: 129 KiB of code and 64.5 KiB of RAM, with a guessed 4 KiB of
stack for cryptography and nothing for medium access.

| Source of the cryptography | Finding |
| --- | --- |
| A small embedded library | Debian 12 has no Monocypher or C TweetNaCl, and BearSSL lacks Ed25519 and BLAKE2b. It would also be a second adapter that no test runs. |
| Debian's sources of libsodium and Mbed TLS | Chosen. The image runs the same `LibraryCrypto` as every host test. |

The image grew to 216 KiB of code and 73 KiB of RAM; medium access is 5.3 KiB of that code. If code gets
short, the largest items are libsodium's table for the base point (30 KiB; the general X25519 can replace
it) and its unrolled BLAKE2b (14 KiB). A signature check takes 3.3 KiB of stack.

These sizes are those of the first image. [Running it](firmware-costs.md) later changed the compiler options and the limits.
