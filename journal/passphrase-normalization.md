# Passphrases are normalized

**Problem.** The key was derived from the passphrase's bytes. A file in Latin-1, or with decomposed accents, created an authority that the typed passphrase never opened. The environment had
the same fault, and also took a byte order mark or a trailing carriage return. UTF-16 without a mark is valid UTF-8 with a zero after each letter.

**Fix.** A new passphrase must be valid UTF-8 without control characters, unassigned code points, U+FEFF or U+FFFD, and is converted to NFKC. NFC was rejected because it keeps the no-break
space that a word processor inserts. The prompt sets `IUTF8`, without which a backspace leaves half of a character.

Unlocking tries the normalized form, and then the bytes as given. If only those open it, the secret is sealed again under the normalized form, so that typing works from then on. Guessing the
encoding of an old passphrase was rejected: each guess costs a key derivation, and the original file still works.

**Cost.** A wrong passphrase that is not in NFKC takes two derivations.

**Tests.** `tests/blackbox/authority/test_passphrases.py`, with four authorities that 0.3.0 has created.
