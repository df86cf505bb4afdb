# A waiting MQTT open ran after its client's close was discarded

**Found by** an independent test of the fix in daemon-stall-drops-mqtt-commands.md, which caused it. The daemon was paused for 10 s. A client
published an open at 0.5 s and a close at 7.5 s, and the valve opened for an hour after the close.

**Cause.** After 5 s the bridge unsubscribed, so the broker discarded the close, but the bridge kept the open.

**Fix.** An open that has waited while the bridge was unsubscribed gets `not_connected`. The bridge subscribes again only after the broker has
acknowledged the end of the subscription, so that this includes the commands in transit. Other commands still run.

**Rejected.** Staying subscribed would run commands that were published hours earlier, while the state said `offline`.

**Cost.** The client must repeat such an open.

**Test.** `test_waiting_open_does_not_outlast_a_discarded_close`.
