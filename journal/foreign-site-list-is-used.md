# A site list without this pump was used

**Found by** an independent test of the connectors. The station raised `site_list_unusable`, and then opened another
block's valve from that list.

**Cause.** Only the alarm looked for the pump. The cache took every list that parsed.

**Fix.** The cache itself refuses a list in which the id from node.json is not a pump's.

**Cost.** `export` fails with such a list.

**Test.** `tests/blackbox/test_station_site_list.py`.
