# A migration's source accepted writes after the import had ended

**Found by** an independent model tester of other systems' bug reports, and one of the operator's tools.

**Symptom.** Redis 6.2 acknowledged about 380 scripted purchases after `import --follow` had exited with 0. A source that restarted before the game's switch accepted writes again.

**Cause.** The import took the value of `min-replicas-to-write` as proof. Before Redis 7.0 it does not apply to scripts, and `CONFIG SET` lasts only until a restart.

**Fix.** `SourceFence` checks on the reading connection, before and after the last copy, that the server refuses the deletion of a random key. Before 7.0, it then denies every user's scripts, and checks `ACL LIST`.
At its end, it saves both with `CONFIG REWRITE` and `ACL SAVE`, the latter also if the former fails, as a tester showed it must. The first version left those steps to the operator, and checked the scripts only of a server that had run one.

**Second fix.** The import still exited with 0 beside an unfenced replica or an unsaved setting. The argument was that it cannot know what the operator has put into start options, and may not reach a replica. An independent
model refuted that: it may fail in both cases. `PermanentFence` fences each listed replica and their replicas, and saves the setting everywhere. It saves once at the start too, so that a refusal precedes the downtime, and remembers
the replicas, so that a promotion in between is a failure. It changes a server only if that has the source's replication ID. `--allow-temporary-fence` is for an operator who fences those servers.

**The limit.** A source with a disconnected replica replies like one whose replica was retired, or after a restart like one that never had any. Refusing on `sync_full` above 0 would miss the latter, and fail nearly every other
migration. Valkey's own fence has this limit: `min-replicas-to-write` is not replicated, as the first test below shows without the fix.

**Cost.** Further steps in the procedure. The import changes the configuration files of the source and its replicas, and on Redis 6 their users. It sends the source's credentials to the replicas.

**Test.** `TransferFaultTest.replicasOfTheSourceRefuseWritesAfterAFailoverAndARestart`, `followFailsIfAReplicaIsPromotedBeforeItsEnd`, `followCopiesNothingIfTheSourceCannotSaveItsSettings`, `replicaThatTheSourceDoesNotListKeepsTheOperatorsFence` (the safe procedure),
`followOfRedis6EndsOnlyIfScriptsAreDenied`, `followFailsIfTheSourceIgnoresItsFence` and `lastStepsOfACutoverKeepTheFenceAndRevealARestart`; `SourceFenceTest`.
