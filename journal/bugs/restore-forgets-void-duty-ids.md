# A restore forgot the ids of a void duty key

**Found by** a review of the restore.

**Symptom.** If only the older of two order logs had a duty order, and the newer had voided its key, the merged log accepted that order's ids.

**Cause.** The merge used the node's rule for new orders, which stores none that changes no state.

**Fix.** `OrderImage` appends such an order of a void or closed key to the flash and loads it, as the node that applied it does at each boot. If every copy of an order is destroyed, there is nothing to merge, and the pump's wait for witnesses protects it.

**Cost.** None.

**Tests.** `OrderImageTest.MergeKeepsTheIdsOfAVoidKeyThatOnlyOneImageHas`.
