# A restore forgot revocations

- **Found by:** an independent test.
- **How it showed:** after a second `restore`, or one over a damaged `node.json` or a directory of 0.2.0, the pump was at epoch 0. A destroyed `flash.bin` replaced the backup's orders.
  After a restore for a downgrade, 0.2.0 started on order pages that it could not write.
- **Cause:** the choice between two images went by the epochs in `node.json`, which was neither trustworthy nor updated.
- **Fix:** `OrderImage` loads each image with the node's `RevocationLog`, and adds the other's orders to the one with the higher state. The `.replaced-*` directories count too.
  Signatures reject another network's image. If an order is added, `node.json` gets the present version, so that an earlier release refuses to start.
- **Cost:** one signature check for each stored order. A downgrade restores under a new name.
- **Test:** `test_restore_contents.py`.
