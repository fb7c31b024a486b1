# A restore with a clock behind the archive could reuse key versions

**Found by** a model's audit of the journal.

**Cause.** A restored shard skips to a sequence from the coordinator's clock. A slow clock gives one that the archived cluster may have used after the restored point.

**Fix.** If the clock precedes the archive's newest point, the sequence is raised beyond that point's time. A refusal was rejected, because one point that a fast clock has dated would block every restore.

**Cost.** An optional field in the command.

**The [limit](../../docs/promises.md#limits).** A restore reads only the archive and its clock. Whichever sequence it chooses, there is a run with the same archive in which the original has used it after its last point.
An independent model tried a random offset and a larger skip. Both only make a match less likely, and so does the fix. The safe way is a correct clock.

**Test.** `ArchiveRestoreTest.clockBehindTheArchiveReusesNoKeyVersionOfTheArchivedCluster`.
