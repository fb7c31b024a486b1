# The convergence check trusted the reported mismatches

**Found by** an independent model tester of the retention of stores.

**Symptom.** A simulation would have passed if a scrub reported a mismatch instead of repairing an outvoted store.

**Cause.** `ConvergenceChecker` excused every shard that a member reported as mismatched.

**Fix.** It excuses nothing. A narrower exception was tried first, and a model's review found it still too weak. `DisputedShards` now acts as the operator, but only
if the simulated disks hold exactly two equal stores, one of them installed from a checkpoint, and all members report it.
The disks do not record whether a scrub has since confirmed that copy, so a directed test covers that case.

**Test.** `ScrubTest.confirmedCopyOutvotesAnAlteredStore`.
