# A migration's source accepted writes after the import had ended

**Found by** an independent model tester of other systems' bug reports, and one of the operator's tools.

**Symptom.** Redis 6.2 acknowledged about 380 scripted purchases after `import --follow` had exited with 0. A source that restarted before the game's switch accepted writes again.

**Cause.** The import took the value of `min-replicas-to-write` as proof. Before Redis 7.0 it does not apply to scripts, and `CONFIG SET` lasts only until a restart.

**Fix.** `SourceFence` checks on the reading connection, before and after the last copy, that the server refuses the deletion of a random key. If a server before 7.0 has run or cached a script, `ACL LIST` must
deny scripts to every user. The manual demands that of every such server; the command does not, so that a game without scripts migrates as before.

The import has ended by the time of a restart, so that part is a fix of the procedure. It now saves the setting, sets it on the replicas too, and ends with a check of the `run_id` that the import prints.
The import does not run `CONFIG REWRITE` itself, because many servers have no writable file, and it changes nothing else on its source.

**Cost.** Further steps in the procedure.

**Test.** `TransferFaultTest.followOfRedis6EndsOnlyIfScriptsAreDenied`, `followFailsIfTheSourceIgnoresItsFence` and `lastStepsOfACutoverKeepTheFenceAndRevealARestart`; `SourceFenceTest`.
