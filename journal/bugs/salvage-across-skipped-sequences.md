# A salvage refused the child of a recent split

**Found by** an independent model tester of disks and runbooks.

**Symptom.** All three members had quarantined a child before its first flush. `node salvage` could continue none of the copies, and the runbook's next step emptied the shard.

**Cause.** A split, a forced recovery and a pool's creation skip sequences without a logged write, and the salvage needed a write for each sequence. It also dropped every store from
before a forced recovery, and never looked into the quarantine of a whole node. It named none of the copies that it had dropped.

**Fix.** The replay skips the shard's lost ranges, as a member's does. A store is of the group's history unless a token with its sequence would be refused. Stores in a quarantined node of the
same group count too. Each unused copy is named with its reason. The runbook and the refusal of `group recover` lead to the salvage and to the backup before `--abandon-shard`.

**Cost.** None.

**Test.** `ShardSalvageReplayTest`.
