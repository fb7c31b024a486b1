# `check-stop` counted dead coordinators of an external ZooKeeper

An independent model tester of the operator's tools killed two coordinators. For 4 to 5 s, stopping the third was called safe.

**Cause.** Without the embedded ensemble's reports, the check had only the election, which lists a dead process until its session expires.

**Fix.** The check first waits for one and a half session timeouts.

**Cost.** That wait, about 6 s with ZooKeeper's defaults. **Test.** `CandidateExpiryTest`.
