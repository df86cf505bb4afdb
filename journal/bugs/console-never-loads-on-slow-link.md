# A full pump's console never loaded on a slow link

**Found by** an independent test of the connectors, from the code. If the table of 3,333 controllers took over 8 s
to transfer, every poll failed, and the page had no valve to close.

**Cause.** The timeout covered the whole response.

**Fix.** It now limits the time without received data. A new poll aborts the previous one's transfers, which could otherwise
occupy all of the browser's connections and delay a close.

**Cost.** On such a link, the page's data is as old as its transfer is long.

**Test.** `tests/blackbox/console/test_console_slow_link.py`.
