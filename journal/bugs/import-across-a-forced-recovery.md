# An import across a forced recovery reported keys that the cluster had lost

**Found by** an independent model tester of the operator's tools. Release 0.3.0 has it too.

**Symptom.** A group lost two disks during an import, and `group recover` ended within `--timeout`. The import printed `Imported 120000 keys` and exited with 0, but over 10,000 were missing.

**Cause.** The import discarded the tokens of its writes, and compared the shards' sequences only between runs.

**Fix.** `RecoveryDetector` reads each shard's sequence before the first write. Before each saved position and at the end, it sends that sequence as a folded token entry, which the shard and its
descendants refuse after any later forced recovery. The import then fails. Keeping only the latest token of each shard was rejected: a write after the recovery would hide the lost ones.

**Cost.** An import needs every shard at its start and its end, also if it writes to few. A forced recovery that lost nothing fails it too.

An export, which may have read the lost writes, has the same check and cost. `--follow` prints the steps of the switch only after it.

**Test.** `TransferFaultTest.importFailsIfAShardRefusesItsInitialSequence`, `exportFailsIfAShardRefusesItsInitialSequence` and `followPrintsNoCutoverStepAfterAForcedRecovery`, in which a proxy gives the refusal.
