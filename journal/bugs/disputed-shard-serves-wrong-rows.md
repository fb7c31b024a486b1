# Members served rows that a scrub had found to differ

**Found by** a model's audit of the fix in scrub-of-copied-stores.md.

**Symptom.** A store and its copy differed from the third store. After the alert, each member still answered from its own rows, the primary computed
writes from its own, and a move would have copied one version to a whole group.

**Cause.** The scrub's result was only reported.

**Fix.** A disputed shard takes no read, write or move until a scrub decides. Two ways in which a dispute ended without an operator are closed: a
snapshot first replays the member's log into a disputed store and so keeps it, and a member that has quarantined such a store takes part in no scrub of that shard
until the quarantine is archived. A member that loses its whole disk still ends the dispute, because that equals the operator's rebuild.

No rule can choose the store: only two independent ones remain, and both have valid checksums. Row checksums would need a new format, and would not show a missing row.

**Cost.** Such a shard is unavailable until an operator acts. That needs silently wrong rows and a repair or rebuild before the next scrub. After a move all three
stores are copies, so one wrong store alone would have stopped the shard. The members therefore report the move's checkpoint, in skippable fields, and three copies of one
checkpoint vote as independent stores. A member of an earlier release still serves a disputed shard.

**Test.** `ScrubTest.disputedStoreWithWrongRowsAnswersNoRead`, `DisputedShardTest`, and the mutants in `disputes.toml`.
