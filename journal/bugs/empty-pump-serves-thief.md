# A pump with an empty or rolled-back disk served a thief

**Found by** the design review of restores, and listed as a limit. Such a pump stored the readings of a revoked controller and
commanded it, as long as it heard no honest node.

**Cause.** The pump knew revocations only from its flash.

**Fix.** Two records outlive that disk. A pump's identity file now has the number of ids that were revoked before its id was issued, and
`sites.json` lists them, besides its replaced ids. A pump that has served no controller from its disk exchanges no payload until its
state has all of them. Any other pump refuses the listed ids until an unlisted neighbour shows the same state.

The count is of revoked ids and not the epoch, so that a move or a rotation that was signed but not submitted stops nothing.

**Failed attempt.** Taking the count whenever the file is written knows more, but a recovered authority then no longer wrote identical files.

**Two bugs of the first version**, found by an independent test of the fix, came from a revocation that was signed by mistake and withdrawn.
A pump refused the listed controller for as long as it ran, and a pump that was issued in between waited for ever. Hence the unlisted neighbour,
and `withdraw` now lowers each pump's count.

**Second fix.** A controller's first request says whether it has had a session with this pump. An empty pump that hears so, and whose site list gives it
several controllers, now exchanges no payload until one other node shows its state. That stops a single stolen device that runs unchanged, even if the
revocation is newer than the site list. An earlier review had rejected this because a thief can omit the claim, which only limits it. Its first version did
not count another pump beyond its neighbours, so a pump with one live controller waited for ever, as an independent test showed. The same test
found that a spare pump, which has only borrowed controllers, did not wait; it now does.

**What cannot be fixed.** A pump decides by its files and the frames that it receives. Each row has the same files and frames as a case that it must serve:

| A thief is served if | The same input in an honest farm |
| --- | --- |
| The pump is empty and has no site list | A farm with one controller, whose readings must return without the operator |
| The pump is empty, and the thief has erased or copied its own disk, or omits the claim | The first controller of a new farm |
| The pump is empty, and two thieves are in range | The refill from two of its controllers. A larger quorum only raises that number. |
| The pump's file system is rolled back with its timestamps | A restart while the other nodes are off. The thief's state and positions can be rolled back too. |
| A controller with such a disk hears only its revoked pump | The same controller before the revocation |

Each also needs a revocation that is newer than the identity and the site list, and ends when one honest node with the order is in range.
Refusing the right-hand cases means that no pump starts or restarts without the operator, or without a fixed number of live controllers.

**Cost.** Identity version 3, which 0.2.0 cannot read, for a pump that is provisioned after a revocation. Such a pump waits if a
revocation was signed and never submitted. An emptied pump that reaches only one of its listed controllers and no other node needs `confirm-restore`.

**Test.** `tests/blackbox/daemon/test_outdated_pump.py` and `QuarantineTest`.

**Narrowed.** [Every start now waits for witnesses](../safe-start.md), so a rolled-back pump needs a whole quorum of thieves, and an emptied one with a site list needs
a majority of its listed controllers. The first two rows of the table remain, and `status` then says that the revocations are unconfirmed.

**Options for the second row:**

| Option | Why not |
| --- | --- |
| Every empty pump waits for a majority of its site list, or for 8 controllers | The installation guide gives each pump its list first. The first controllers of every new farm would then report nothing until `confirm-restore`, although 0.3.0 serves them. |
| Wait only if the site list is old | The list has no time, so that a recovered authority writes identical files, and copying resets the file's. |
| Store readings, but send no opens | The thief's readings are still stored, and an installer cannot test the first valve. |

An independent review found a fourth: a separate signed commissioning file that expires. It would let a new farm serve its first controller, and make every later empty pump wait.

**Third fix.** The site list now has the date of its writing, and that expires after 7 days. A separate file would break every installation that copies only the identity and the list. A signature adds
nothing, because whoever can edit the pump's files can also run `confirm-restore`. The objection to a time in the list was that a repeated command should write the same file, and a date keeps that within a day.
The row that remains needs the list, the theft, the revocation and the loss of the disk within one week.

A close that is sent while the pump waits stores a record of that controller, so the next start did not count as empty, and the thief alone was a majority. `station.unconfirmed` now also says whether the pump has served a controller,
and whether one has shown the loss of the disk. Its first version was written only at the start, and an independent test found the pump that begins to wait later.

**Cost.** A new pump with a list of more than a week, or one of 0.3.0, serves only from its eighth controller, a majority or another pump on, unless it gets a new list.

**Fourth fix.** Without a site list, the pump still served a thief, and a lost disk takes the list with it unless `--sites` names another path. A pump's identity now has the date
on which the network's first pump was issued. An empty pump serves without witnesses only if it starts within 7 days of that date and of its list's.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whose date? | The first pump's, for every later one | Each id's own, as in the first version. An independent review showed that every successor then starts empty within its week, and served a thief on an old farm. |
| Which date? | That of the issue, which the authority and the site list keep | That of the file's writing. The operator who has lost the disk exports the identity again, and the old pump would be new. `recover` would also write other files. |
| A new list and an old identity? | The pump waits. | Either date suffices. Every `replace` writes a list, so an old farm would reopen the week at each one. |
| An identity of 0.3.0 or earlier? | It is old. | It is new, which would leave the bug on every existing farm. |
| A date in the future? | It is old: replaced hardware often starts in 1970. | |
| A clock that is corrected after the start? | The time of the start is computed again, until a controller is served. An image made at the installation can restore that week's clock. | Deciding once, which also keeps a new pump waiting that started in 1970. Deciding for ever, which lets one wrong step stop a small farm. |
| A pump that no controller is assigned to? | It waits too, for another pump or 8 controllers. Without a list, no pump knows its controllers. | |

`cluster up` dates its copies of the identities, because a sandbox is a new farm.

**Cost.** A pump that is first started over a week after the farm's provisioning, or that loses its disk, needs `confirm-restore` if it has no other pump, fewer than 8 controllers, and no majority of a site list.
Every new pump's identity has version 4.

**What remains** is the week after the farm's first provisioning, by the pump's clock. It then has the files and frames of a pump whose first controller is being installed, even if it has replaced a defective one.
`test_new_pump_without_a_site_list_serves_but_confirms_nothing` asserts its answer.
