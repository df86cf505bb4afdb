# Where the store, the tests and the code for old files live

**Problem.** The daemon linked `src/station` for its database. The revocation log was tested in `tests/storage`, `src/pump` in
`tests/transport`, and 130 black-box files shared one directory and imported each other. The firmware contained a subset search that
only a flash of 0.1.0 can need, although no release before 0.4.0 had an image that runs.

## Layout

`src/pump_store` is the database, and `src/station` the server that reads it. `tests/` mirrors `src/`.

| Option for the test programs | Result |
| --- | --- |
| One for the whole core | Not built. A change in one layer would compile about 80 test files before the first test runs. |
| One for each layer, with the fixtures in one library | Chosen: 22 programs instead of 20, with the same 1,914 tests. The 1,235 black-box tests are unchanged too. |

## Code for old files

| Code | Where it is | Why |
| --- | --- | --- |
| Schemas 1 to 5 of `station.db`, and record versions 1 to 7 | `src/pump_store`, once at the daemon's start | |
| The search for a state of 0.1.0 whose order is corrupt | `src/migration`. The daemon passes it to the core as a `StateSearch`. | See below. |
| Readers of old orders and identities | The core | They are signed or issued, so no node can rewrite them. |
| Readers of old pages and records in a flash log | The core | A log replaces them as it wraps. A rewrite would need a second copy of a full outbox to survive a power loss. |
| Commands and ranges that 0.3.0 left in a database | A few conditions in `src/pump` | Their outcome depends on the controller's next message. |
| Defaults for the replies of older daemons | Deleted | The package restarts its services, and a missing `quarantined` was read as false. |

| Option for the search | Result |
| --- | --- |
| Delete it | A node would stay without a key if its neighbours have compacted the corrupt order. |
| Run it only at the daemon's start | The order that completes the proof arrives later, so each recovery would need a restart. The node must also refuse an order that would drop the evidence. |
| Inject it | Chosen. The daemon behaves as before. A host without it waits for the exact digest, and holds no key until then. |
