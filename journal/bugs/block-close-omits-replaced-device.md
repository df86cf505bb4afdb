# The close of a block omitted a replaced device that still ran

**Found by** an independent test of the connectors, from the code. After `fieldmesh replace` had updated `sites.json`, and before
its order reached the pump, `valve close --block` left the old device's valve open and did not list it.

**Cause.** A block's members were only the current ids of its sites.

**Fix.** A close, a cancel and a status also cover each replaced device that a pump has heard, until it is revoked. An open does not.

**Cost.** If that device is dead, `--wait` fails until the order is submitted.

**Test.** `tests/blackbox/cli/test_group_coverage.py`: `test_close_of_a_block_reaches_a_replaced_device_until_it_is_revoked`.
