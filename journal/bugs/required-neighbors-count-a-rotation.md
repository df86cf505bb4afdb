# A simulation said that each pump needs 180 neighbours

**Found by** an independent reading of the report of `full_40000`.

**Cause.** The count divides the relays' current by what remains of the 0.43 mA that last five years. The summary subtracted the median of the whole run, in which one rotation
in 150 s leaves almost nothing. `fieldmesh lifetime` runs no events, and so subtracts the idle current.

**Fix.** Both now subtract the median of the steady state. On 300 nodes with a rotation, the summary said 251 and now says 7, as `fieldmesh lifetime` does. The report page also no longer calls the hop-by-hop time a floor.

**Test.** `NamesAPumpWhoseNeighborsCannotShareItsLoad`.
