# A truncated site list stopped the station at every start

**Found by** an independent test of the clients. After an interrupted copy of `sites.json` and a reboot, the packaged station
served no close, no bridge and no alarm.

**Cause.** `serve` refused an invalid file if `--sites` named it, and the unit always passes that option.

**Fix.** It starts, and raises `site_list_unusable`. A path that does not exist was still refused at first, which was
[wrong too](missing-site-list-stops-station.md).

**Cost.** None.

**Test.** `test_station_starts_with_a_truncated_list` in `tests/blackbox/station/test_station_site_list.py`.
