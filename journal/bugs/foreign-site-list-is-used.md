# A site list without this pump was used

**Found by** an independent test of the connectors. The station raised `site_list_unusable`, and then opened another
block's valve from that list.

**Cause.** Only the alarm looked for the pump. The cache took every list that parsed.

**Fix.** The cache itself refuses a list in which the id from node.json is not a pump's.

Independent tests of the operator's tools and of the connectors then found the twins. With another network's list, `lockout`
said "Yes" and `valve` commanded the wrong block. A node's greeting now states its root key, and the command line and the daemon
compare it with the list's.

**Cost.** `export` fails with such a list. A list of version 1 has no root key to compare.

**Tests.** `tests/blackbox/station/test_station_site_list.py`, and `test_node_commands_refuse_another_networks_site_list` in
`test_site_history.py`.
