# A corrected site name merged two sites for good

**Found by** an independent test of [the fix for site histories](site-history-joined-by-name.md), which caused it.

**Symptom.** A site was given the name of a vacant one by mistake. After the correction it kept the vacant site's
readings, and the vacant site's name selected nothing.

**Cause.** Each run of `provision` copied the name and position of a site to the former sites that its name matched,
so the next renaming carried them along.

**Fix.** A former site follows a new name only if it is within 25 m, or has no position. A renaming that matches a
distant vacant site marks that name as shared, so the two never join.

**Cost.** If a controller arrives more than 25 m from a vacant site, under its name, and is later renamed, the earlier
readings stay under the earlier name.

**Test.** `test_corrected_name_does_not_take_the_history_of_a_vacant_site` in `tests/blackbox/station/test_site_history.py`.
