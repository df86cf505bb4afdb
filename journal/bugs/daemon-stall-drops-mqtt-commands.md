# A stall of the daemon dropped waiting MQTT commands

**Found by** reading the bridge's code.

**How it showed.** A close that was published while the bridge was `online` got no response and never ran, if the daemon did not answer for 5 s.

**Cause.** A timeout or a lost connection to the daemon ended the session with the broker, and with it the queues of commands and responses.

**Fix.** The session outlives the daemon. It unsubscribes, publishes `offline`, sends its remaining responses, and keeps the received commands until the daemon
answers. It checks that before each run of commands. They are dated from their arrival, and an open among them is refused (waiting-open-outlasts-discarded-close.md).

**Rejected.** Staying `online` during the stall: a publisher could not tell that nothing runs. Passing the queues to the next session: they would also outlast a long outage of the broker,
during which other clients command the valves.

**Cost.** One `status` request for each run of commands. A close that was waiting runs when the daemon returns, however late.

**Test.** `test_waiting_commands_outlast_a_stall_of_the_daemon`.
