# Leftover directories formed the original cluster during a restore

**Found by** an earlier review, and shown on real processes by an independent model tester of disks and runbooks.

**Symptom.** A supervisor started the storage nodes after the restore's empty coordinators, and before their directories were replaced. A router served the data that the restore should undo,
and `cluster restore` was refused.

**Cause.** Empty coordinators adopt the cluster of the nodes that report. That input is also the one of a power loss which takes the coordinators' disks, so no rule can tell the two apart.

**Fix.** The procedure supplies the missing input: it starts the coordinators with `--await-restore`. They then adopt no cluster, by heartbeats or by `group recover`, and `status` says what they wait for.
The option has no effect once they have metadata. Adopting only on a command was rejected, because a cluster would then need an operator after the loss of its coordinators' disks.

**Cost.** One more option in the procedure. If it stays in the configuration, a later loss of the coordinators' disks needs a restart without it.

**Test.** `DeclaredRestoreTest.leftoverDirectoriesFormNoClusterBesideCoordinatorsThatAwaitARestore`.
