# A byte order mark became part of the passphrase

**Found by** an independent test of the operator's tools. After `authority init` with a file that Notepad had saved, the typed passphrase was "incorrect".

**Cause.** The first line's bytes are the passphrase.

**Fix.** `init` refuses such a file, and a failed unlock names the mark. Removing the mark was rejected: it would lock an existing
authority whose passphrase has it.

**Cost.** None.

**Test.** The two tests of passphrases in `tests/blackbox/cli/test_command_input.py`.
