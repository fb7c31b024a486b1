# Without a majority of clocks, the coordinator misdated restore points

**Found by** the model that fixed [an earlier rule](later-of-two-clocks-misdates-writes.md), as a case that its fix left open.

**Symptom.** With one member down, and a second one and the coordinators 2 h behind, consistent points were dated 2 h early. A restore to a time would have had later writes.

**Cause.** Where no group had a majority, the coordinator's clock decided between two, although it may share the wrong host.

**Fix.** Such a point gets the latest of the clocks and is not consistent. Every reader, 0.3.0 included, already takes the time of an inconsistent point only as an upper bound. `backup status` names the cause.

Rejected: writing no point, which would stop archiving acknowledged writes, and a new kind of point, which 0.3.0 would not list.

**Cost.** An optional field of `CutReply`. A restore to such a point needs `--allow-inconsistent`. If the wrong clock was ahead, a time within its offset afterwards is refused as ambiguous, and needs the exact time of a point.

**Test.** `ClockMajorityTest.pointWithoutAMajorityOfClocksIsNeitherConsistentNorDatedEarly`.
