# Two disputed shards stopped all other scrubs of their group

**Found by** the simulator's seeds 74001075, 74009780 and 74010855 at a56bfad4.

**Symptom.** In each seed, two shards were disputed, and a damaged store of a third shard stayed undetected. The simulated operator rebuilds no member beside
a damaged store, so the disputes never ended.

**Cause.** A disputed shard went first, and was due 10 s after the end of its last scrub. If a scrub lasts longer than that delay, one of two such shards is always due.

**Fix.** Disputed and other shards alternate.

**Cost.** With several disputed shards, each waits for one other scrub for each of them.

**Test.** `DisputedShardTest.twoDisputedShardsDoNotStopTheScrubsOfOtherShards`, and the mutant `ScrubOnlyDisputedShards`.

**Rerun.** All three seeds pass at the fix, 22b394a9, and at 43bf51b6 and ca550c21. A test kept them until their schedules had changed. Their event counts differ between these commits, so
only the scripted test is certain to reach the case.
