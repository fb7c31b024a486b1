# A node on a full volume exited after a slow close

**Found by** an independent model tester.

**Symptom.** A write met a full volume, and the process exited instead of restarting its node.

**Cause.** The close of its files had 4 s, which a busy disk can exceed.

**Fix.** The close has the watchdog's 60 s, like any other work.

**Cost.** A close that hangs ends the process after 60 s instead of 4 s.

**Test.** `InProcessClusterTest.nodeOnAFullVolumeSurvivesASlowClose`.
