# Where the time goes

**Questions that need more than one 32-core machine's spare time.** How long does each phase of a rotation take at full size, on
`full_40000` and on the district, and what do the nodes wait for? Does `district_tenth_year`, which takes 20 GiB and over 20 minutes of 32 cores, keep its promises?
Does each change that shortens a phase on a small field also shorten it with 40,000 nodes, on several seeds?
