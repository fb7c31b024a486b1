# `HDEL` of many large values

**Found by** an independent tester of the data path. One `HDEL` of 55,000 fields of 8,000 bytes ended the primary with `OutOfMemoryError`, and its retry the next one.

**Cause.** The command retained one old value for each changed page, and a folded copy of each page that it tried to merge.

**Fix.** Both are released in batches, as the pages already were, and are read again if a later step needs them. Unchanged pages are forgotten entirely.
Charging the deleted values to the limit on examined data would have refused deletions that worked before.

**Cost.** A transaction that revisits more than 4 MiB of changed pages folds them again.

**Test.** `CommandWorkTest.hdelDoesNotRetainTheDeletedValues`.
