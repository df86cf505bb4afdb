# The refill of an overloaded pump outlasts its scenario

**Found by** the random campaign: seed 3014296, one of 20,000, violates `pump_refill`. `ada5586` fails it too, and 0.2.0 passes.

**Cause.** The pump of a yard is offered 71 messages a second and has capacity for 24. It is restored from a snapshot, and 20 readings have not been
sent again when the scenario ends, 490 s later. The other delivery checks exempt such an overload, and this one does not.

**Nothing is lost.** With `drain_s = 1300` in the scenario, every refill completes, and the run passes at 727 s.

**Open.** There was no time to try a fix. The check was left as strict as it is.

**Test.** `test_overloaded_pump_is_refilled_before_the_scenario_ends`, an expected failure.
