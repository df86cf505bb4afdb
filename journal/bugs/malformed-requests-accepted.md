# Four malformed requests got a wrong answer

**Found by** an independent test of the valves and node clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A request followed by a NUL byte and other text was accepted | The JSON parser ends its input at a NUL | `bad_request` |
| A long unknown method gave a reply of 360 KB | The error quoted all of it | Error messages are truncated |
| Two `--request-id` values that differed only in invalid UTF-8 were one id | The encoder replaced those bytes | Such an id is refused |
| `valve status 999` printed `closed` for an id that is nowhere known | A status was exempt from the check of the controller | With a site list, it is refused unless the id is revoked or has commands |

**Test.** `tests/blackbox/cli/test_malformed_input.py`, and `test_status_of_an_unknown_id_is_refused` in
`tests/blackbox/cli/test_group_coverage.py`.
