# The console ran an open twice, or after its expiry

**Found by** an independent test of the console in a browser.

**Symptom.** A retry 3 s after "may or may not have been sent" opened the valve again. An open that waited in a paused
station ran after its 5 minutes. A failed block command kept the previous success line, and a pending command disabled the
next controller's Close.

**Cause.** An id lasted 2 s, the expiry began when the pump got the request, and the panels had one state for all commands.

**Fix.** The tab stores an open's id until an answer settles it; the refusal of a retry does not. The expiry is an
absolute time on the station's clock, taken at the click. A pump whose clock was set back refuses such times, so a refusal
that comes before the deadline is repeated with the time that is left. Each command has its own notice, and none disables a
button.

**Test.** `tests/blackbox/console/test_console_commands.py`.

**Resolved** further: a retry that finds its open ended is a new command. Before, the next equal click opened nothing.
