# One `SCAN` lists a long hash tag

**Found by** an independent tester of the data path. `SCAN 0 MATCH {tag}:* COUNT 2000` returned 959 of 1,500 keys for a tag of 71 bytes.

**Cause.** A page ends at a cost of 8 MiB, and each name was charged the glob's worst case: its length times the pattern's.

**Fix.** The matcher reports the bytes that it really rereads, which is none for a literal prefix. Estimating from the elements after the first star
would have left the same mistake for a long literal suffix.

**Cost.** None.

**Test.** `ScanTest.oneCallListsAllKeysOfALongHashTag`.
