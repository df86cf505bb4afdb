# A retried close runs again if it is queued behind another close

**Found by** an independent test of the archive of request ids, in 14 of 480 retries after a lost pump disk. It is open.

**Cause.** A request names only the last queued close, so that it overtakes the stream. If an earlier close waits too, the request omits the tag: the last
one may be a duplicate and the earlier one new. The controller then applies it, although both may be retries.

**Not tried,** for lack of time: naming each queued close in turn with its own tag. Sending the tag regardless would leave a valve open behind a full inbox
(`DuplicateCloseDoesNotHideANewOneBehindAFullInbox`).

**Test.** The expected failure `KnownIssueTwoRetriedClosesEndALaterOpening`.
