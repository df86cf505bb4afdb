# Three checks of the authority's input were wrong

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `authority withdraw` gave 33 pumps, which blocked `replace` | It did not count them | It is refused |
| A lost `move --back` order could not be signed again | The saved table no longer named the id | The ledger keeps the ids that its last table returned |
| A passphrase of three euro signs was accepted | Bytes were counted | Composed code points are counted; existing passphrases still open |

**Tests.** `test_withdrawal_does_not_exceed_the_pump_limit`, `test_return_can_be_signed_again` and
`test_passphrase_length_counts_characters` in `tests/blackbox/authority/test_authority_repetition.py`.
