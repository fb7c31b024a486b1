# A point that arrived late broke a resumed feed

**Found by** the simulator, with late writes to the archive (one seed of about 15,000).

**Symptom.** `changes --after` failed with "the archive has no write at position". By the code, it could instead omit the late point's writes of other shards.

**Cause.** A resumed reader repeats the earlier one silently up to the position, if the same points precede it. It decided that from one listing, and read from a later one. A point whose upload had timed out could
appear in between, under a number that was then used twice.

**Fix.** Until it has reached the position, the reader skips each point that its first listing lacked. The next point has those writes too.

**Test.** `HistoryReaderTest.resumedReaderPassesAPointThatArrivesLateBeforeItsPosition`.
