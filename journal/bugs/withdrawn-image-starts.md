# A withdrawn image started after a restart, or beyond a node that withheld its successor

**Found by** a tester's lead, and the known issues.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A long line that was off during a cancellation installed the image | Each node started it 10 to 20 s after its boot, and a cancellation takes about 0.4 s a hop | A node that boots with an activation waits 3 minutes, unless a neighbour answers that it has not restarted |
| An older image started while a waiting pump or a relay withheld the newer one | Only the source's neighbours heard of the newer one | A notice names it to the whole farm, where the 10 minutes of a claim apply |
| `stage` said "spreads" meanwhile | It never asked | The reply has `withheld` |
| `stage` stored the activation of a superseded image, which replaced the one in force | No check | It refuses that file, and `status` shows an activation's image and scope |
| A new daemon installed an old release that `--all` still selected | A daemon has no running serial | A lower version with a serial from before the daemon's release date is `not_applicable` |

**Rejected.** Serving the withheld image's manifest needs no timeout, but gives a thief a part of the file. A fixed wait after every boot would keep a node in a reboot loop from ever taking its fix.

**Cost.** After a restart of a whole neighbourhood, a pending installation waits 3 minutes. An insider can delay the farm's activations by 10 minutes for each image; before, only its neighbours'.
A withheld image costs two frames on each link. The release date is that of `packaging/debian/changelog`.

**Tests.** `LineThatWasOffDuringACancellationStartsNoImage`, `RestartDelaysAnActivationOnlyIfEveryNeighborHasRestarted`, `WithheldImageStopsTheActivationBeyondTheNeighborsOfItsSource`,
`test_activation_of_a_superseded_image_is_refused`, `test_daemon_installs_an_earlier_version_only_if_it_is_signed_after_its_release`, `test_withheld_update.py`.

## What remains

A tester found that a node which boots after the notice installs the older image. Each node passes the notice on once, and a node that boots without an activation sends no query.
`Updater::handle_link_change()` could send the notice to each new neighbour while an image is withheld. That was not tried, as the firmware has almost no code space left.
`WithheldImageStopsTheActivationAtANodeThatWasOff` is the expected failure.

By reading, `announce_withheld_image()` also ignores a second withheld image, and a node that fetches the activation from a restarted neighbour skips the 3 minutes.
