# Rotation deleted the only copy of programs that nobody had deleted

**Found by** an independent test.

**How it showed.** `programs.db` was truncated, and the operator set one of three programs again before the next backup. Four backups later the other two existed nowhere.

**Cause.** A missing program counted as deleted on request if `station.db` had the same history, which says nothing about `programs.db`.

**Fix.** Each new `programs.db` gets a random id in its header, which copies keep. A missing or changed program counts as requested only if that id is the same too.

**Cost.** Files that 0.4.0 created all have the id 0, and an older copy that is put back by hand has the same id. Neither replacement is detected.

**Test.** `test_missing_program_was_deleted_only_in_the_same_file`.
