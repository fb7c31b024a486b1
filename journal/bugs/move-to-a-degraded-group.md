# A move completed although a target member had died

**Found by** an independent model tester of moves.

**Symptom.** A target follower was killed during the catch-up. The move completed 40 s later, and left the shard with two running copies.

**Cause.** The target noticed a silent member only through the replies to its copy requests, which end with the copy.

**Fix.** During the import, it reports a follower whose replication link has been silent for 1 s. The source does not switch then, and aborts after 10 s.

**Test.** `MoveLivenessTest.moveAbortsIfATargetMemberDiesDuringTheCatchUp`.
