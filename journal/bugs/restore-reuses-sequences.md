# A restore reused key versions and accepted the tokens of lost writes

Two independent model testers found it. After a restore, a purchase with a lost write's token and key version passed its guard on another
value, and left gold at -895.

## Cause

A key version and a token entry are sequences of the shard, and a restore takes the sequence back.

## Fix

The restored files equal those of a cluster that was merely stopped, so the operator has to say which it is. `cluster restore`, or
`cluster up --restored`, starts a forced recovery of every group before any member runs. That already skips a range of sequences, refuses
their tokens, and fails open watches. The clock supplies the bounds that the backup cannot: of sequences, generations and list versions.

Within six days of a recovery, the fixed skip of 2^40 exceeded the clock's bound, so two restores of one backup continued at the same
sequence. The next sequence is now always congruent to the clock's bound modulo 2^40.

Skipping at every start of a whole group would need no step. It was rejected, because every power loss would then end the moves, and
shrink the tokens of every cluster from 60 or more shards to about 40. [undeclared-restore.md](undeclared-restore.md) revises that decision.

## Cost

One more step in the procedure, and those smaller tokens after a restore. Each group's recovery surveys every node, so the messages of a
restore grow with the square of the group count.

`AbandonedHistoryTest` and `RestoreTest.declaredRestoreRefusesTheTokenAndKeyVersionOfALostWrite` show it.
