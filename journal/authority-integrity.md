# Authority integrity, reused keys and tokens

**An edited file.** The checksum had no key, so ids added to a backup were revoked by the next order that
compacted them. A MAC alone is not enough while version 1 must open: the editor relabels the file. So
version 2 also seals the root secret under a prefixed passphrase. An old backup stays editable, which is
why unlocking one prints its revoked ids, and every confirmation lists all ids of the order.

**A discarded order.** The authority cannot know whether an order was submitted. Never compacting would
fill the nodes' logs after 512 revocations. Compaction stays, the repeated ids are shown, and
`authority withdraw` removes one.

**A reused key.** Comparing bytes misses X25519's other encodings of a key, such as the ignored top bit,
so keys are compared by their product with a fixed scalar. Derived keys are recomputed rather than
stored, and only if an active device has supplied its own. Version 1 forgot a replaced device's supplied
key. It is recovered from the enrollment file if that is still in the output directory.

**Tokens.** The chain's end comes from the root secret, so old and restored authorities need no new
secret. The first design revealed a token with every signature. A repeated `replace` would then give a
different order, and orders that nodes discard as redundant would use up the gap that they accept. The
index now advances only with the state. The 12 bytes reduce a head from 34 ids to 30, and raise a one-id
order from 20 flash words to 23.
