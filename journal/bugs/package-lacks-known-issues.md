# The package lacked the known issues, and had dead links

**Found by** an independent test of the operator's tools. The changelog's link to the upgrade procedure was one of 33.

**Cause.** Only the pages of `docs/` were installed, one level higher than in the sources.

**Fix.** The manual is installed in its layout, with the README and what it links to.

**Test.** `test_links_of_the_packaged_manual_resolve` in `tests/blackbox/distribution/test_packaging.py`.
