# The test of a broken invariant raced an appointment

**Found by** two full test runs on overloaded hosts.

**Symptom.** `InProcessClusterTest.brokenInvariantStopsTheProcessAndQuarantinesNothing` waited in vain for the former primary to fail.

**Cause.** The test appends an invalid, uncommitted entry to that member's log, and restarts all three. If the two followers answer the fence first, they rightly begin
a term without the entry. Starting the primary 5 s late reproduces that; the failed runs kept no log.

**Fix.** Starting the primary first only made it rarer. Now one follower stays down until the failure, so only the log with the entry can be appointed.
