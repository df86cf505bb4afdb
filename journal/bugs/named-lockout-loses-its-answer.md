# A named lockout lost "All reachable" after a restart and a later order

**Found by** reading, and confirmed in the model farm.

**How it showed.** On a farm with a flat battery, `lockout ID` said "Not yet" for good once any pump had restarted and a later order had followed. The question without an id said "All reachable".

**Cause.** The proof needs every pump to have listened before the order that revoked the id. A pump publishes only its latest snapshot, whose listening time begins at its last start.

**Fix.** Each pump [saves the ids that it has proven silent](../../docs/summaries.md#silence) before a revocation. They are excused if they were silent at the later order too, and if no pump has the state that did not take part in the proof.

**Cost.** One more list in `contacts.json`. Nothing is saved for an order that revokes a running pump, or if the later order comes before every pump has been heard two challenge timeouts after the first.

**Tests.** `NamedQuestionKeepsItsAnswerAfterARestartAndALaterOrder`, `test_settled_silence_outlasts_a_restart_and_a_later_order`.
