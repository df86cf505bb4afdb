# A gap stayed after a flash image was restored in place

**Found by** an independent test of the fixes. During a refill, an old `flash.bin` and then the original were copied over the file.
No reading was missing in the end, and the gap was 470.

**Cause.** Both images had one copy id. The pump took the first change for a rollback and forgot which numbers it had counted.

**Fix.** The daemon draws a new copy id if the image ends before the [high-water mark](destroyed-newest-page.md), or has stored another id than the directory's.
A whole file system that is [rolled back and forth](gap-after-file-system-rollback.md) still keeps its id, because nothing on it shows the change.

**Cost.** Three more syncs at the first start of a directory or a copy.

**Test.** `test_gap_ends_when_the_original_flash_is_copied_back_in_place`.
