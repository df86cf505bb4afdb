# A reply exceeded the socket's line

**Found by** an independent test of the connectors. With about 6,000 single moves in force, `lockout`, block commands,
`close --all` and the API failed on every pump, and the station raised `node_down`.

**Cause.** `revocations` put every move and every revoked id in one line, which a client reads only up to 128 KiB.

**Fix.** The method returns as many moves as fit, and `next`. One client function joins the pages, and starts again if the
state changes between two. A state that fitted before is still one page.

The other replies, with the longest ids and every limit reached:

| Reply | Longest |
| --- | --- |
| `submit`, `controllers`, a `revocation` event | 8,192 ids: 74 kB. A node that fetched a corrupt order again listed its ids twice; each is now reported once. |
| `summary`, `heard_devices` | 4,000 entries: 112 kB |
| `summaries`, `status`, `ping`, `valve_status`, an inbox item | Under 10 kB |
| An item of `orders` | 54 kB |
| An error | It could quote a whole request, with escapes. Its message now ends after 4,096 characters. |

**Rejected.** A longer line breaks the clients that follow the documented limit.

**Cost.** A client of 0.2.0 that reads lines of any length must follow `next` to see more than about 4,000 to 6,000 moves.

**Test.** `tests/blackbox/daemon/test_reply_limits.py`.
