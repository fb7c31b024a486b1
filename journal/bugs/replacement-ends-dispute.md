# A spare or a lost disk decided a dispute

**Found by** an independent model tester of disk faults. The only correct member of a disputed shard was stopped for `--replace-after`. A spare
copied a wrong store, three digests were equal, and `GET` returned the wrong value. `node replace` and the loss of that member's disk did the same.

**Cause.** Any three equal digests ended a dispute, whoever had removed the differing store.

**Fix.** No member is replaced during a dispute. `ScrubEnd` also names the members' disks, in skippable fields, and the group remembers those with which
the dispute began. Equal digests do not end it while exactly one of them is gone: the runbook rebuilds two members, and a failure only one. A first
version also ignored a majority of independent stores, which left a shard unavailable in seed 71000068.

**Cost.** A group with a disputed shard stays at two members until an operator acts, and a single wrong store needs two rebuilds.

**Test.** In `DisputedShardTest`: `spareDoesNotReplaceAMemberDuringADispute`, `nodeReplaceWaitsUntilTheDisputeEnds` and `lossOfOneDiskDoesNotEndTheDispute`.
