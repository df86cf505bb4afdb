# What a report may leave out

## The overload exemption hid a collapse

`lossy_chain_full_load.toml` left 5,244 of 33,212 readings undelivered and printed "every promise
held". The checker's capacity in low power was an eighth of a channel times (1 - loss): 115 messages
per second at the default loss, against a design load of 112. So 7.5% loss, or 3% more controllers
than average, exempted a pump from both liveness checks, and nothing said so.

| Option | Result |
| --- | --- |
| Raise the channel share | `gfsk-1m` at 20% loss needs 46%, which would demand 53 messages per second of `oqpsk-250k`. It sustains 42 with receivers always on. |
| Measure capacity from the run | A collapse lowers it, and so exempts itself. |
| A floor of 180 per second on the `gfsk` profiles, up to 20% loss | Chosen: it is the requirement itself. The run above has 5,482 `eventual_delivery` and 17,039 `traffic_flows` violations. |

Every other silent `continue` in the liveness checks had the same defect, so each now counts an
exemption with its reason, and the verdict is qualified whenever one exists or a node is unreachable.

## A rotation's cost

Attributing airtime by frame type misses listening, CPU time and the retries of data frames. The
report instead subtracts a baseline rate from the honest nodes' total transmit time and charge. On
`standin_1000.toml` at ea10695 that gave 5.8 ms and 2.4 mC per node, where the 2.0 counted frames
take at most 2.1 ms. Three things bias a naive baseline, and each is excluded: time before the
traffic starts, an earlier rotation within it, and a window that outlasts the traffic.

## Memory of long runs

`one_day.toml` took 2.0 GiB for three nodes: a 2 KiB sample of the medium's counters every 250 ms,
held in a growing vector and copied once. Samples are now 1/4096 of the duration apart, and closer
after each event. That day now takes 52 MiB, and five nodes for 60 days took 387 MiB and 167 s. What still grows is evidence
per message and per sealed frame, which the checks need.

## Threads with a moving node

Regions were disabled by any `move_to`, because halos are computed once. The moves are known before
the run, so a node that may move is now in every halo, and its own region's halo has every node
within interference range of its destination. `busiest_relay` is resolved only at run time, so all
neighbours of that pump count as moving.

## Simulator speed

A profile of 3,333 nodes in low power is flat: the top function has 5% and the top ten 27%. No cheap
large gain is left. The wall time follows the number of frames.
