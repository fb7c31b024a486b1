# An import's abandoned batch overwrote newer values

**Found by** an independent model tester of migrations.

**Symptom.** After a partition from one router, `import --follow` exited with 0, and 6 to 17 of 64 players had an older value.

**Cause.** The import closed the connection and repeated the batch on another router. The network delivered the first batch later, and its writes had neither a guard nor a request ID.

**Fix.** `ClusterWriter` gives each write a request ID, and cancels an unanswered batch before it repeats it with new IDs. `WriteJournal` saves the IDs before they are sent, so the next import
cancels those of a killed one. The IDs have the cluster's time, because one that is too far ahead cannot be cancelled.

Keeping the IDs for the repetition is unsafe: if the first part of a hash is refused and the second runs, the repetition deletes the hash and skips the second part as a duplicate.

**Cost.** Each batch syncs one small file and its directory, and each reply has a token. On a shared host, 100,000 small keys took 4.0, 3.3 and 4.0 s, alternating with 3.7, 3.0 and 3.5 s of release 0.3.0.

**Test.** `TransferFaultTest.abandonedWriteHasNoEffectAfterItsRepetition`, `writeOfAKilledImportHasNoEffectAfterTheNextImport` and `repeatedFirstPartOfAHashIsFollowedByItsOtherParts`.

**Limit.** The request IDs of a killed import are on its host, so a repetition on another host cannot cancel them. That is the [limit](../../docs/promises.md#limits) of every write without a reply, and the manual says to use the same host.
