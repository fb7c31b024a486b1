# A migration's source accepted writes after the import had ended

**Found by** an independent model tester of other systems' bug reports, and one of the operator's tools.

**Symptom.** Redis 6.2 acknowledged about 380 scripted purchases after `import --follow` had exited with 0. A source that restarted before the game's switch accepted writes again.

**Cause.** The import took the value of `min-replicas-to-write` as proof. Before Redis 7.0 it does not apply to scripts, and `CONFIG SET` lasts only until a restart.

**Fix.** `SourceFence` checks on the reading connection, before and after the last copy, that the server refuses the deletion of a random key. Before 7.0, it then denies every user's scripts, and checks `ACL LIST`.
At its end, it saves both with `CONFIG REWRITE` and `ACL SAVE`, the latter also if the former fails, as a tester showed it must. The first version left those steps to the operator, and checked the scripts only of a server that had run one.

**What remains.** A server without a writable configuration file answers alike whether or not the operator has put the setting in its start options, and a replica may be disconnected or unreachable from the
importing host. The import has ended by the time of a restart or a failover. It says so if it cannot save the fence, and the procedure ends with a check of the `run_id` that it prints.

**Cost.** Further steps in the procedure. The import changes the source's configuration file, and on Redis 6 its users.

**Test.** `TransferFaultTest.followOfRedis6EndsOnlyIfScriptsAreDenied`, `followFailsIfTheSourceIgnoresItsFence` and `lastStepsOfACutoverKeepTheFenceAndRevealARestart`; `SourceFenceTest`.
