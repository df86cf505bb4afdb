# A query by site omitted readings or returned another site's

**Found by** independent tests of plain use, of the connectors and of the operator's tools.

**Symptom.** Five: a respelled or renamed site lost the readings of a device that had left it; a shared name
returned only the departed device's; a replaced id returned its successor's later site; and readings that were
queued before a move were filed under the new site.

**Cause.** `former_sites` held only a name, which the query compared byte for byte and a renaming did not
update. A reading without a send time was dated at its receipt.

**Fix.** A former site also records its position and whether its name was shared, `find_former_site_keys()` turns
that into an identity, and the authority carries renamings and corrections over to it. A replaced id stays at its
last site. A reading without a send time is bounded by the controller's previous one; if a move lies between, its
`site` is empty.

**Rejected.** Stable site numbers assigned by the authority: a device may arrive before or after its predecessor
leaves, so the link cannot be decided on arrival, and version 1 lists would still need the rule by name.

**Limit.** A version 1 entry has no position. If its name is shared, a query by that name is refused.

**Tests.** `tests/blackbox/station/test_site_history.py`.
