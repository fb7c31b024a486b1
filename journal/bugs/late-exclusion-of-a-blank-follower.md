# A primary without a coordinator did not exclude its blank follower

**Found by** the simulator, with seed 74013576 on commit a56bfad4.

**Symptom.** `TimelyExclusion` failed. The trace shows two separate mistakes.

| | Cause | Fix |
|---|---|---|
| System | The primary found the new coordinator 2 s after a blank follower had joined, and excluded nobody until then. Its restart would have needed `group recover`. | A blank follower is excluded without a coordinator. It cannot count without one either. |
| Checker | The follower's disk was then listed, but its stalled disk kept it reporting that it was blank. The primary rightly counted it, and the checker failed the run. | A follower is blank for the checker only while the primary's list lacks its disk. |

**Cost.** If the other follower fails before the readmission, the primary needs a new term, as after any exclusion.

**Test.** `BlankFollowerExclusionTest`, and the mutant `ExcludeBlankFollowerOnlyWithCoordinator`.

**Rerun.** The seed still fails `TimelyExclusion` at 22b394a9. It passes at the fix, 43bf51b6, and with a different event count at ca550c21. A test kept it until its schedule had changed.
