# Ordinary roster edits split a history, chose the wrong pump or were refused

**Found by** an independent test.

**Symptom.** A corrected name with rounded coordinates was a move. A spare that was installed in two edits kept the first pump. A revoked pump counted as the nearest. A new row for a retired site made its name ambiguous.

**Cause.** Positions were compared exactly. The pump was chosen only if one edit did both. The parser chose among all rows. A new id always got a new site.

**Fix.** A move needs over 25 m, as elsewhere. Either edit chooses the pump, among those that are not revoked. A new controller continues the site of its name if that site's controller is revoked and its row is gone.

**Cost.** A controller that is renamed and moved by less than 25 m keeps its site.

**Tests.** `RosterCommandTest`.
