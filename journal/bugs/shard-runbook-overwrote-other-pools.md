# The runbook for a lost shard overwrote the keys of other pools

**Found by** an independent model tester of the operator's tools.

**Symptom.** Its import replaced 26 of 50 newer values in a pool that had never failed.

**Cause.** The operator had to filter an export by slot, but each pool has its own slots. The step also named `CLUSTER KEYSLOT`, which no router has.

**Fix.** `export --shard` selects the keys by pool and slots, also if the restored cluster is on the other side of a split. The tester's script filters the
lines itself, as the former runbook said, so it still shows the overwrite.

**Test.** `ShardExportTest`.
