# The test of the report's Back button failed now and then

**Found by** one run of the full CI on five shared cores.

**Symptom.** ChromeDriver answered "aborted by navigation" to the Back command of `test_controls_match_the_map_after_back`.

**Cause.** Inferred from the message, because the failure did not repeat: the driver evaluates a script to learn whether
the page has loaded, and the navigation can replace the document under that script.

**Fix.** A second window starts the navigation, and waits for the new document's title through the browser. No command
addresses the first window while it navigates.

**Test.** The same test, which still fails if the report's controls lack `autocomplete="off"`.
