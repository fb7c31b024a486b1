# Repeating a finished restore advised to discard it

Found by an independent model tester of the backup. The command was interrupted, the restore ended, and one key expired. The repetition then failed with
`the cluster is not empty. Restore into a new cluster`.

**Cause.** The check took each write for a client's, but expiry and the completion of trades are writes too.

**Fix.** For the same point, the command succeeds, and says that the cluster has changed since and that it has undone nothing. Another point is still refused.

**Cost.** None.

**Test.** `ArchiveRestoreTest.clusterOfAnyGroupCountServesTheArchiveUnderANewId`, which had asserted the refusal.
