# An overloaded pump gives its lockout answer late (open)

**Found by** the [check of the lockout answer](../recovery-checks.md), in random scenarios 21000022, 3014296 and 7019789.

**How it showed.** In the first, a pump is offered 74 messages a second and has capacity for 29. Every node had the key after 15 s, and the answer came after 212 s.

**Cause,** by reading the code. Batches of confirmations are not repeated, and the pump's pings end 31 s after the order. After that a controller confirms only in a reading, and those wait for minutes.

**Attempts.** None. To try: continue the pings, with a backoff, while readings are late. `lockout_deadline` exempts and counts these cases.

**Test.** The expected failure `test_overloaded_pump_gives_its_lockout_answer_in_time`.
