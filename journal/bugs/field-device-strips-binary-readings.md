# field_device.py removed bytes from binary readings

**Found by** an independent test of the connectors, from the code. A sensor file with the bytes `20 01 09` arrived as `01`.

**Cause.** The example stripped whitespace from both ends of every reading.

**Fix.** It removes only the final newline of one line of printable text. The bytes `41 0a` can be either text or a number, so
`--binary` turns that off too.

**Rejected.** Always sending the file unchanged would add a newline to the text readings of every existing installation.

**Test.** `tests/blackbox/distribution/test_field_device.py`: `test_binary_reading_arrives_unchanged`.
