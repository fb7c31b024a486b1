# One peer could fill a coordinator's log

**Found by** an independent model tester of disks, and one of the ports.

**Symptom.** A follower with a full volume made the leader log 4,000 errors in 15 s. Each unauthenticated connection to the quorum port logged 2 KB.

**Cause.** ZooKeeper logs an error with a stack trace for each failed connection.

**Fix.** Its errors are limited to 20 in 20 s.

**Test.** `LoggingTest.limitsTheErrorsOfZooKeeper`.
