# Where the district's time goes

**Questions that need more than one machine.** A run of the district takes 6 to 19 core-hours and up to 30 GiB, so one machine cannot hold the runs of one comparison.

1. In `district_100000` and `district_tenth_year`, what does the last pump's answer wait for, and what takes the air?
2. Does each change that helps one cell, or 64 pumps on a small field, also help with 100,000 and 40,000 nodes, and by how much?
3. Does the final design meet its targets on three fresh seeds?
