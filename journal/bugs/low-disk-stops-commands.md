# A low or failing disk stopped handshakes, and with them commands

**Found by** independent tests of the valves and of disk faults.

**How it showed.** With 16 MiB free and one reading waiting, a controller that restarted got no command, and the states of other
controllers' commands were not stored. If both disks failed, a close never arrived.

**Cause.** The pump had one batch of writes, and sent no reply of any kind until all of it was durable.

**Fix.** If the store refuses the batch, the pump commits everything except the records and messages of the controllers with a staged reading, and
answers the others as usual. A valve report alone may use the reserve. A handshake states a position, which acknowledges readings, so while commits
fail it offers the last position that the pump has already stated.

**Rejected.** Dropping the staged readings would need a rollback of each session. Storing a controller's readings in order to reach its valve
report would use up the reserve.

**Cost.** A second copy of each controller's record in RAM. While readings are refused, replies take up to 1 s.

**Left.** A valve report travels in order with its controller's readings. Behind a refused one it can wait until space returns; the command
runs, and shows as `stored` meanwhile.

**Tests.** `FailingStoreTest`, and the last two of `test_disk_faults.py`.
