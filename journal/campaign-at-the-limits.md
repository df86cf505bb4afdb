# The random campaign at the limits

**Questions that need more than one machine.** 20,000 scenarios take about 50 core-hours, and one district 6 to 19.

1. How many of 20,000 fresh scenarios of the extended generator fail, and by which checks? The goal is no late adoption, cycle or lasting storm, and at most 10 with a late message.
2. Do the fixes of catch-up, interference and late messages, which were each measured on small fields, cost anything with 40,000 and 100,000 nodes?
3. Does the district get its answer in 15 s, now that [guests confirm](bugs/guest-confirms-late.md), and does the cold start of 13,333 controllers still vary by seed?
