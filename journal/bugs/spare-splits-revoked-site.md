# A spare at a revoked controller's site split its history

**Found by** a tester.

**Symptom.** The stolen controller's row got the id of a spare. `provision` retired the site, its name became ambiguous, and `export --site ID` omitted the earlier readings.

**Cause.** Only an id that was not provisioned yet continued a site. A controller that moved there from another site had the same fault.

**Fix.** Both continue the site, through the code of `replace --spare`.

**Cost.** A controller that has itself replaced another still starts a second site of that name, because its record holds its predecessor's history. So does one that arrives while the revoked row is still listed.

**Tests.** `RosterCommandTest.SpareContinuesTheSiteOfARevokedController` and `InstalledControllerContinuesTheSiteOfARevokedController`. `test_site_continues_if_the_revoked_row_is_deleted_later` is a strict expected failure.
