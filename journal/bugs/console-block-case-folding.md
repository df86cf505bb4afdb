# The console and the station disagreed on the members of a block

**Found by** an independent test of the connectors. With "Kırmızı" and "KIRMIZI" in the roster, the console listed one
block of 2 valves, and its Close reached one.

**Cause.** The console folded case by converting to upper and then lower case. Unlike Unicode's case folding, which the station
uses, that equates ı with i and does not equate ẞ with ß.

**Fix.** The console folds as the station does, so it lists those two spellings as two blocks.

**Rejected.** Equating ı with i in the station would make "Kır" and "Kir" [open together](similar-blocks-open-together.md).

**Test.** `tests/blackbox/console/test_console_commands.py`: `test_listed_blocks_are_those_of_the_station` and
`test_block_names_fold_by_the_case_folding_of_unicode`.
