# What the MQTT bridge does with a publication that the broker cannot take

**Problem.** With `max_packet_size 131072`, the response to a block of 600 valves ended the connection. The close that waited behind it was
discarded, and the valve stayed open. The cause was wider than one property: every refusal of a publication ended the connection, and each
reconnection discards the waiting commands. A denied reading therefore kept commands from running too.

**Rule.** No response and no event may end the connection.

| Limit | How the bridge learns of it | Behaviour |
| --- | --- | --- |
| Maximum Packet Size | CONNACK | It never sends a larger packet. |
| Mosquitto's `message_size_limit`, an access list, a quota | Only from the PUBACK | The same, after one refusal |
| Maximum QoS 0, no retained messages | CONNECT is refused because of the will | It connects again with a lesser will. |
| Server Keep Alive, Receive Maximum | CONNACK | It uses the lower value. |

**Responses.** Splitting one over several messages would have changed the format for every subscriber. An empty `valves` would read as "no
valve has failed". So the largest field is removed until the response fits, and `truncated` says so. The status of one valve needed this too:
with ten commands it exceeds a limit of 1,000 bytes.

**Events.** Skipping a reading, or publishing a stub, would break "at least once, in cursor order", and pruning would then delete it. So the
events wait and the alarm names the limit. The first one is tried again each second, alone, because a window of 250 would repeat the other 249 each time.

**QoS 0** has no acknowledgement. The answer to a probe that follows the publication stands in for it. A denial cannot be seen.

**The cause of a failure.** libmosquitto's status text did not tell the faults apart. Its log callback gives "certificate verify failed" for
both an expired certificate and an unknown issuer, so the bridge asks OpenSSL for the result of the verification.
