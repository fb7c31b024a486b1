# After an upgrade from 0.1.0, a move needed a second recovery

The manual admitted it, and a model's review of the records listed it. Release 0.1.0 had recovered a move's source from a disk that never knew the shard.

**Cause.** That source cannot tell a lost handoff from an aborted move, so it never answered the target.

**Fix.** The shard map proves the handoff. The coordinator tells the target, whose status tells the source. The source then ends the move as it does for a
shard that it knows. Only the source decides, because only its log shows that format 1 recovered it.

If the coordinator never saw the handoff either, no record of it exists. The target's copy may then lack any number of writes, so accepting it remains
the operator's decision.

**Cost.** One skippable field. **Test.** `Format1RecoveryTest.moveOfAShardThatTheSourceDoesNotKnowEndsWithoutASecondRecovery`.
