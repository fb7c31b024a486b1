# `changes` stopped at a long value that began before the backup

**Found by** the simulator, once its backup seeds ran the feed (about one backup seed in 25).

**Symptom.** `changes` failed with "the archive lacks the start of a long value" in an intact archive. `--after` failed at the same write, so a consumer could not continue without skipping to a later time.

**Cause.** The chunks of a long value are logged ahead of its write. If the backup starts, or a gap ends, between them and the write, no object has them, and the reader called that damage.

**Fix.** The feed announces that one write as a `gap`, and continues. A player's restore treats it like any other gap. A missing or altered object is still damage.

**Test.** `LongValueFeedTest`.
