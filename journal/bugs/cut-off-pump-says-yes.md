# A cut-off pump's API kept answering "Yes"

**Found by** a review of the lockout answer. For 60 s after a pump was cut off, its console and API said "Yes" about the
previous state, while a device was revoked elsewhere.

**Cause.** Only the `lockout` command probed the other pumps before it succeeded. The API accepted an answer up to 60 s old.

**Fix.** The probe moved into `query_lockout()`, which every interface uses. It compares each pump's count of answers, because
with several clients a probe may always be open.

**Cost.** Each "Yes" takes a round trip to every other pump. An open console asks every 1.5 s, so the relays between the pumps
carry up to 20 times as many probes as before while one is open. A farm with one pump sends none.

**Test.** `test_api_of_a_cut_off_pump_does_not_say_yes`.

The exchange between all pairs has since been replaced by [an overlay](../summary-overlay.md).
