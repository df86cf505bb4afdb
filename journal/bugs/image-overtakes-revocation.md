# A firmware image reached a revoked node

**Found by** an independent test of updates, in two forms.

**How it showed.** A restored pump that waited for witnesses sent the image and the activation to a thief that its site list named. And at a heal, a node that had missed the revocation fetched
both files, and passed them to the thief in the seconds before the order arrived.

**Cause.** The updater checked only the node's own list of revoked ids. It ignored the pump's wait, and neither the frozen link nor an unreconciled link session compares states.

**Fix.** One predicate, `may_serve_parts`, makes a source answer "busy". It holds back parts from a neighbour that is not in the source's state, from all peers of a waiting pump or of a node with lost orders,
and from all peers of a node that fetches over the frozen link, until its link with that source is ready.

**Wrong guess.** At first no waiting pump served anything. A black-box test then stalled: a pump that restarts into the new protocol version has no witness until it has served the image. So after an ordinary start it serves
what it already held. An unnoticed rollback also rolls back the image, to a time when the thief was not revoked.

**Rejected.** An epoch after the frozen status would also protect a field in which nodes of an older protocol version cannot get the order at all. But it changes the frozen frames.

**Left.** A source with which no link forms within 60 s counts as one of another version. So a node that cannot get the order for longer than that, but gets the image, still passes it on.

**Cost.** An update that crosses a protocol version waits 60 s at the first node behind that boundary.

**Test.** `UpdateServingTest` and `UpdateHealTest`.

**Still open.** `DISABLED_RelayWithoutTheOrderPassesNoImageToTheThief` shows the remainder. Two designs were considered, and neither was built. A revocation count after the frozen status changes the frozen
frames, and a relay of 0.4.0 would ignore it. Withholding the image until a link with its source forms stops every update at a relay that no activation selects.
