# A missing site list stopped the packaged station

**Found by** an independent test of the clients, with the [truncated list](truncated-site-list-stops-station.md).

**How it showed.** Without `/etc/fieldmesh/sites.json`, the station exited at every start: no close over HTTP or MQTT, no bridge and no alarm.

**Cause.** `serve` refused a `--sites` path that did not exist, and the unit always passes that option. The first fix kept that refusal, to catch a mistyped path.
But a replacement by deleting and copying, or a power loss after it, leaves no file either.

**Fix.** The station starts, logs the path and raises `site_list_unusable`. It loads the file when that appears.

**Cost.** A mistyped path gives a warning and an alarm instead of the exit status 2, which `test_unsafe_configuration_is_refused` no longer requires.

**Test.** `test_station_starts_without_the_list_that_its_option_names`.
