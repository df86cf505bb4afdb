# A restored pump had no token files

**Found by** an independent test of the operator's tools.

**How it showed.** If the station started before the restored node, `http.token` and `mqtt.token` vanished.

**Cause.** The node deleted the tokens of a restored directory, and relied on the station's next start for new ones.

**Fix.** The node replaces each token that it finds. The station reads the file for each request.

**Test.** `test_station_that_starts_before_the_restored_node_has_tokens`.
