# `node replace` said that an empty coordinator's directory was not empty

**Found by** `CoordinatorFaultTest.everyCoordinatorIsReplacedAndUnchangedCommandLinesKeepWorking`, once, on a host with a load of 130.

**Symptom.** The command failed with `the data directory of nodeId=n1 is not empty`. The log of that process shows that it had just started, and never took a position.

**Cause** (from the code). The command listed the members' reports twice. If the successor's first report arrived in between, the first list had no waiting process, and the second had one with its name.

**Fix.** A process that waits to join does not count as having data.

**Test.** None forces that order, which needs a thread to stop between two statements. The failure was not repeated.
