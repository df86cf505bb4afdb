# A degenerate codec file blocks the station

**Found by** an independent test.

**How it showed.** A `codecs.json` of 340,000 empty objects blocked the status and MQTT closes for over 20 s.

**Cause.** With a callback, the JSON parser scans the parent list at the end of each object, and the cache's mutex was held meanwhile. The keys of an ordered object, the check for
repeated field names and the folding of a block's name were quadratic too, and a FIFO blocked for good.

**Fix.** The file is parsed without a callback into sorted objects that are never copied. Fields, blocks and their names have limits, and a controller's codec is one lookup.

**Cost.** A codec has at most 256 fields, and a file at most 10,000 block names.

**Test.** `test_degenerate_codec_file_does_not_block_the_station`.
