# `take-over` retired the duty key, and its preview denied that

**Found by** a tester who reviewed the [repetition of pending delegations](refused-delegation-ends-final-keys.md), which had caused it.

**How it showed.** An operator signed `delegate`, and discarded the order and the key. The next `take-over` said "The duty key keeps what remains of its limit", and the next revocation with the key in use was refused.

**Cause.** The `--orders` file lacked that delegation, so the order repeated it. The preview had a fixed sentence about the key, and named only the repeated serial. It also omitted a repeated `--void`.

**Fix.** The preview of each command that repeats a delegation says that it ends the earlier keys, what it voids, and how to get a new key. `take-over` then omits its sentence.

**Not changed.** The repetition still retires the key. The authority cannot tell a discarded delegation from a lost one, or from one that an outdated file lacks, and `delegate` is also the answer to a stolen key.

**Cost.** None.

**Test.** `CommandTest.PreviewOfATakeOverTellsWhetherTheDutyKeyEnds`.
