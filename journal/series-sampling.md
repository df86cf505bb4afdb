# Sampling a series after it is filtered

A series sampled the index by receive time, and only then read the rows, which have the send time and the kind. So it [omitted readings](bugs/series-and-codecs-give-wrong-values.md) without saying so.
A controller's readings are each on another page, so every row that is read may be a disk access.

| Option | Result |
| --- | --- |
| Read every candidate | Not built: 23,000 rows for a week, and a million for a year |
| An index on source, kind and send time | Not built: it costs every stored reading a write, and the upgrade a pass over the inbox |
| Read all of up to 6,000 candidates. Of more, read a low-discrepancy permutation until 2,000 match. | Chosen. The search ends early only if it has more than 1,000 matches, so `sampled: false` means that every candidate was read. |

A constant stride would follow a sensor that alternates between payloads, so the step is near the golden section, and the final choice prefers the set of values that it has omitted longest.
Beyond a day after the period, the search continues while a batch of 256 still has a reading from before its end, which covers a long outage.

Milliseconds in three alternating runs, on 8.6 million readings of 300 controllers (736 MB) with ten codecs. The host was busy. Cold is after the file was dropped from the page cache.

| Request | Before | After |
| --- | --- | --- |
| An hour, cold | 113, 123, 149 | 335, 381, 452 |
| An hour, warm | 10, 13, 16 | 22, 24, 30 |
| A day, cold | 205, 216, 243 | 597, 619, 942 |
| A day, warm | 20, 21, 24 | 34, 38, 52 |
| A week, cold | 198, 235, 270 | 275, 305, 407 |
| A week, warm | 21, 24, 27 | 20, 30, 36 |
| `/latest` | 9, 10, 14 | 7, 9, 16 |
| Export of 432,000 readings, CPU | 1,260, 1,510, 1,630 | 1,530, 1,600, 1,680 |
| Merge of two such directories, CPU | 6,630, 7,380, 7,790 | 7,420, 7,560, 7,650 |

A short period pays most, because it now reads the whole following day for delayed readings, where it read 1,000 of them.
