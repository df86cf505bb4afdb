# Making room in a log after any number of failed attempts

**Problem.** A failed or torn write uses up flash until its page is erased. The control log has four pages, and must copy up to 2.8 KB of state out of the oldest before erasing it. So 16 failed copies
of one 250-byte record can fill the only free page. [Two independent tests](bugs/interrupted-eviction-fills-log.md) did that.

| Option | Result |
| --- | --- |
| Copy only the records that are still missing | It ends the kills during boots, but failed writes fill the page without any progress. Copying only from the oldest page also leaves both copies of a ledger in one page, where one corrupt page destroys them. |
| Hold the records in RAM while their page is erased | 750 bytes of RAM, and a kill at one operation, repeated, reaches that window and loses the holder ledger. |
| Rewrite a middle page | All four pages can have a live record. |
| Write the new page to a spare physical page first | `PageMap` would need two physical pages for one logical page, and a rule for each torn state between them. |
| **Keep the last page free of anything but copies, and erase it when it is full** | Chosen. Only an erase gives an unlimited number of attempts. |

A boot must know whether the last page may be erased. A marker record would change the format. Instead it compares each record of the page with the last earlier one of its kind. The checkpoint
is no literal copy, so it goes last: once it is there, the oldest page can go. My first plan copied it literally, but the recovery of damaged headers relies on cursors that never decrease along the log.

**Logs that 0.4.0 has filled** have other records in the last page. Their due records are parked in the application log, whose readers skip unknown types. It has a free page unless unread messages fill it, and
the daemon reads them into its archive. The boot loads parked records only if the control log lacks their kind.

**The order log** has the same shape with a reserve of several pages. It erases the copies of its oldest page once they would take a second page. One case remains by reading: failures that
waste just under a page for each of many consecutive pages, each ending in an order of several chunks, shrink the reserve by a page each time.
