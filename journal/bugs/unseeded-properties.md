# Properties without a seed, and a verdict that was matched too loosely

**Found by** the review of the project's own checks.

**How it showed.** Eight RapidCheck properties drew a new seed in each run, so CI could fail on an
unchanged commit. `test_sim.py` looked for the words "every promise held", which the verdict
"every promise held where it applies; exempt cases: 722" also contains. Eight of its nine seeds have
that second verdict, and any further exemption would have passed.

**Fix.** CTest sets `RC_PARAMS=seed=1` for every test. A test program that is run directly still
explores new seeds. `test_sim.py` compares whole verdicts and lists the three exemptions that the
faults of its seeds explain.

**Tests.** `test_rotation_without_faults_needs_no_exemption` and
`test_random_scenario_keeps_every_promise`. `ctest -V` prints `Using configuration: seed=1` for each
property.
