# A retried close ran again if it was queued behind another close

**Found by** an independent test of the archive of request ids, in 14 of 480 retries after a lost pump disk.

**Cause.** A request named only the last queued close, so that it overtakes the stream. If an earlier close waited too, the request omitted the tag: the last
one may be a duplicate and the earlier one new. The controller then applied it, although both may have been retries.

**Fix.** A request names up to 7 closes, each with its tag, and the controller applies the newest that is no duplicate. The last close is in every request.
The earlier ones take turns, back to the last one without a tag. The pump records `applied` for whichever the controller names.

**Rejected.** Sending only the last tag would leave a valve open behind a full inbox. Naming the previous close only after the controller has answered
"duplicate" needs a round trip, and a close must also pass a link that works only downwards.

**A hole in the first design, and an older twin.** The controller applied a close only at the request's expected position. The first request moves that position, so without an upward
path it ignored all further ones, and a close in a later turn never ran. Neither had any close that followed an unanswered request for a message. The requested position now counts too:
no command from there on is stored, so the close cannot end a later opening.

**Regression.** The first version named 8 closes. With an anchor that is 195 bytes, which fits a payload but not a control segment, whose header is 7 bytes longer. An independent test of the fix
queued 8 closes and restarted the pump, which then aborted at each start. The size test had only encoded the request. The limit now has a static assertion, and the tests seal each largest control segment.

**Cost.** Radio protocol 6. A request with a close is 1 byte longer, and 20 more for each further close. A new close that is followed by over 6 retried ones needs
one more request for each 6, if the stream cannot deliver it. A cancel no longer removes an earlier close that a request has named.

**Tests.** `SeveralRetriedClosesDoNotEndALaterOpening`, `NewCloseIsAppliedInPlaceOfTheRetriesThatFollowIt`, `DuplicateClosesDoNotHideANewOneWithoutAnUpwardPath`,
`AnyNumberOfQueuedClosesIsAppliedAfterARestartOfThePump` and `CloseIsAppliedAfterAnUnansweredRequestHasMovedThePosition`.
