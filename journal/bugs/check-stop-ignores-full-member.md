# `node check-stop` permitted a stop that ended the writes

**Found by** an independent model tester of the operator's tools.

**Symptom.** One member was below its disk margin. The stop of another was called safe, and writes then got `NOSPACE`.

**Cause.** The check ignored disk space.

**Fix.** It refuses if one remaining member is shorter of space than both others. If two are equally short, the stop changes nothing, and an operator needs it to enlarge a volume.

**Cost.** A rolling restart waits until that member has space.

**Test.** `DiskSpaceTest.stopCheckRefusesAStopThatLeavesTheGroupShortOfSpace`.
