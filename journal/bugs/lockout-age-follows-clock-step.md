# `lockout` added a step back of the clock to a controller's silence

**Found by** a tester who reviewed the [ages on the boot clock](clock-step-changes-contact-ages.md), which had caused it.

**How it showed.** A controller was unheard since the daemon's start. After an order and a step of -2 h, `lockout` gave its last contact as 7,214 s ago instead of 14 s. The answer itself was the same.

**Cause.** The transport now gives each contact on the present clock. `date_contacts()` took that for the snapshot's clock, and the reader applied the step again.

**Fix.** A controller that this boot has not heard keeps its entry of the snapshot. Subtracting the step instead would shift the contacts of an earlier boot of the host, which do not follow the clock.

**Left.** The tester also saw `lockout` add a step of +1 day across a restart of the daemon. A restored snapshot has no age, so its times stay on the old clock. That was only read, not traced.

**Cost.** One binary search for each unconfirmed entry.

**Test.** `test_step_after_an_order_changes_no_age_in_the_lockout`.
