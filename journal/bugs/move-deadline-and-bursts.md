# Bursts of writes restarted a move's deadline

**Found by** an independent model tester of moves, on real processes.
A drain to a target with commits of 30 ms was still catching up after 100 s, because the shard took a value of 1 MB every 2 s.

**Cause.** Every shrinking backlog counted as progress, and restarted the 20 s.

**Fix.** `ProgressTimer` also adds up the time in which the move is caught up and its target is ready. Nothing resets that sum. Outages and long
catch-ups do not count toward it.

**Cost.** Such a drain now switches, with a freeze above its budget.

**Test.** `MoveLivenessTest.drainSwitchesDespiteBurstsOfWrites`
