# Three commands signed something else than they said

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `rotate --cumulative` dropped all moves if they did not fit | The ledger fell back to an order without a table | It fails, and names the excess |
| `replace --spare` gave the site the pump to which the spare had been moved | The spare's entry stayed in the table | The entry is erased, except when the command is repeated |
| A repeated `replace` ignored `--public-key` | A repetition compared only ids | Another key is an error |

Reading the second one showed a twin: any `move` erased the entries of revoked controllers, so a later
replacement lost its site's move. They now stay until the replacement or a `move --back`.

**Cost.** A farm with about 8,000 single moves has no cumulative order until it moves whole pumps.

**Tests.** The first four of `tests/blackbox/authority/test_authority_repetition.py`.
