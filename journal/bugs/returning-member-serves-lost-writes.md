# A returning member answered the token of an abandoned write

A model's review of the loosened tests suspected it: the simulator let a returning member hold lost writes for five seconds. No random seed
showed a wrong answer, but a script did. A member returned after `--abandon-shard`, with a full tail and a slow disk, and answered a lost
write's token from its store of the abandoned shard.

## Cause

A member answered token reads once its log was current. `RecoveryBegin` was then in that log, but had not taken effect.

## Fix

A member answers no token read until the last recovery that its primary has announced has taken effect. Reads go to the other members
meanwhile. `ReturningMemberTest` shows it.

The simulator's former rule, that such a member must stop, contradicts the manual, which has it quarantine the store. It now requires, at the
first event at which the member is verified or ready, that the recovery has taken effect. Only the quarantine itself may take five seconds.
A quarantine that names a forced recovery is no longer excused: the store must really differ from what a recovery kept.
