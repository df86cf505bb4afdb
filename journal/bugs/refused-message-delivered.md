# A refused or failed message could be delivered

**Found by** a comparison of the documents with each other.

**How it showed.** `send` answered `storage_failure`, the disk refused the wipe too, and after a power loss the message arrived. `await` said `failed` both
for a message that never left the pump and for one whose acknowledgement was lost.

**Cause.** A sync that fails says nothing about what the disk holds, and the first sync already committed the message.

**Fix.** A controller commits with a marker after the record's sync. A pump syncs a commit without content first. So a disk that is already
failing never holds a refused message. If it begins to fail between the two syncs and refuses the wipe, nobody can know, and the answer is the new error `outcome_unknown`.
`await` adds `delivery` to `failed`: `none` or `unknown`.

An independent test then got `none` for a delivered message after a restore and a restart: the doubt was stored only for valve commands
(`test_message_of_a_restored_pump_may_have_arrived`).

**Rejected.** The state `unknown` in place of `failed`. A pump promises to fail the commands of a revoked or moved controller, and clients wait for that.

**Cost.** A second sync for each message on a controller, and for each batch of commands other than closes on a pump.

**Test.** `MessageRefusedWithStorageFailureNeverAppears`, `test_storage_failure_is_reported_only_if_the_message_cannot_return`,
`test_failed_message_says_whether_it_may_have_arrived`.
